package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RenumberingTest {
  @Test
  void namesKeepWhateverNumbersTheClusterGivesThem() {
    var segments = new Renumbering(_ -> new int[] {0, 9, 2});
    segments.add(List.of("", "a", "b", "", "c"));
    IntUnaryOperator numbers = Renumbering.read(segments.toBytes());
    assertThat(IntStream.of(1, 2, 4).map(numbers)).containsExactly(0, 9, 2);
    for (int unused : new int[] {0, 3, 5}) {
      assertThatThrownBy(() -> numbers.applyAsInt(unused)).hasMessageContaining("has no name");
    }
  }

  @Test
  void aPageOfTheLongestNamesIsSplitToFitTheNameLog() {
    var next = new AtomicInteger();
    var segments =
        new Renumbering(
            names -> IntStream.generate(next::getAndIncrement).limit(names.size()).toArray());
    segments.add(Collections.nCopies(65_536, "n".repeat(256)));
    assertThat(Renumbering.read(segments.toBytes()).applyAsInt(65_535)).isEqualTo(65_535);
  }

  @Test
  void anEmptyBackupHasNoNumbers() {
    IntUnaryOperator numbers = Renumbering.read(new Renumbering(_ -> new int[0]).toBytes());
    assertThatThrownBy(() -> numbers.applyAsInt(0)).hasMessageContaining("has no name");
  }
}
