package reach.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedValuesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 31, 32, 33, 200})
  void valuesOfEveryWidthAreReadBack(int count) {
    var random = new Random(count);
    for (int width = 1; width < Integer.SIZE; width++) {
      int[] values = random.longs(count, 0, 1L << width).mapToInt(Math::toIntExact).toArray();
      var out = new WireWriter(0);
      out.writePacked(values, count);

      var in = new WireReader(out.toBytes());
      assertThat(in.readPacked()).as("width %d", width).isEqualTo(values);
      assertThat(in.hasMore()).isFalse();
    }
  }
}
