package reach.sketch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import reach.wire.WireReader;
import reach.wire.WireWriter;

class ListsTest {
  @Test
  void listsOfEveryWidthCrossTheWireWhetherOrNotTheyAscend() {
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(seed);
      int longest = 1 << random.nextInt(13);
      Lists lists = Lists.ofLengths(random.ints(random.nextInt(8), 0, longest).toArray());
      int[] entries = lists.entries();
      int shift = 1 + seed % 31;
      Arrays.setAll(entries, _ -> random.nextInt() >>> shift);
      // Sometimes only the last list is out of order, after many gaps have been written.
      for (int list = 0; list < lists.size() - seed % 3; list++) {
        Arrays.sort(entries, lists.start(list), lists.end(list));
        for (int i = lists.start(list); i < lists.end(list); i++) {
          entries[i] = entries[i] / 2 + i;
        }
      }
      var out = new WireWriter();
      lists.write(out);
      var in = new WireReader(out.toBytes());

      Lists read = Lists.read(in);

      assertThat(read.starts()).as("seed %d", seed).isEqualTo(lists.starts());
      assertThat(read.entries()).as("seed %d", seed).isEqualTo(entries);
      assertThat(in.hasMore()).isFalse();
    }
  }
}
