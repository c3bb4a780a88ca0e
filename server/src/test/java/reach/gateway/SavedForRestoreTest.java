package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.gateway.removal.SavedForRestore;

class SavedForRestoreTest {
  @ParameterizedTest
  @ValueSource(longs = {-1, 0, (1L << 60) - 1})
  void itSharesAFigureWithAnyCountsAndLeavesThoseOfEarlierReleasesAlone(long counts) {
    assertThat(SavedForRestore.NO_PLACE.flip(counts)).isEqualTo(counts);
    for (SavedForRestore saved : SavedForRestore.values()) {
      long figure = saved.flip(counts);
      assertThat(SavedForRestore.in(figure)).isEqualTo(saved);
      assertThat(saved.flip(figure)).isEqualTo(counts);
    }
  }
}
