package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.manifest.BackupPlaces.Prefix;
import reach.sketch.Household;
import reach.sketch.Households;

class ErasedPagesTest {
  private static Households erased(int from, int to) {
    return Households.of(IntStream.range(from, to).mapToObj(id -> Household.of("h" + id)).toList());
  }

  @Test
  void pagesGoOnFromWhatIsKnown() {
    Households all = erased(0, 100_010);
    ErasedPages.Page first = ErasedPages.after(ErasedPages.prefix(all, 3), all);
    assertThat(first.households().positions()).isEqualTo(erased(3, 100_003).positions());
    assertThat(first.last()).isFalse();
    ErasedPages.Page second = ErasedPages.after(first.known(), all);
    assertThat(second.households().positions()).isEqualTo(erased(100_003, 100_010).positions());
    assertThat(second.last()).isTrue();
  }

  @Test
  void aListThatBeginsOtherwiseIsSentWhole() {
    Prefix known = ErasedPages.prefix(erased(0, 3), 3);
    assertThat(ErasedPages.after(known, erased(1, 6)).households().size()).isEqualTo(5);
    assertThat(ErasedPages.after(known, erased(0, 2)).households().size()).isEqualTo(2);
  }
}
