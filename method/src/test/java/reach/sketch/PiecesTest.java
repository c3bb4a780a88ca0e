package reach.sketch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PiecesTest {
  @Test
  void aHouseholdsPieceIsAmongThoseOfItsGroupInEverySharding() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      int shards = 1 + random.nextInt(trial % 2 == 0 ? 20 : Sharding.MAX_SHARDS);
      List<Integer> groups =
          random.ints(1 + random.nextInt(3), 1, Math.min(shards, 300) + 1).boxed().toList();
      var pieces = new Pieces(shards, groups);
      for (int placement : new int[] {0, Integer.MAX_VALUE, random.nextInt(Integer.MAX_VALUE)}) {
        for (int count : groups) {
          int group = new Sharding(shards, count).groupOf(placement);
          assertThat(pieces.sliceOf(placement))
              .isBetween(pieces.firstPiece(count, group), pieces.firstPiece(count, group + 1) - 1);
          assertThat(pieces.firstPiece(count, count)).isEqualTo(pieces.slices());
        }
      }
    }
  }
}
