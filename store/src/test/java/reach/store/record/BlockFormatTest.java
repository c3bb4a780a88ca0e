package reach.store.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockFormatTest {
  @Test
  void gapsOfEveryWidthDecodeAsTheyWere() {
    var format = new BlockFormat();
    byte[] bytes = new byte[BlockFormat.MAX_BYTES];
    for (int seed = 0; seed < 3_000; seed++) {
      var random = new Random(seed);
      int narrowest = 1 + random.nextInt(63);
      int widths = 1 + random.nextInt(64 - narrowest);
      long[] records =
          LongStream.generate(() -> random.nextLong() >>> (narrowest + random.nextInt(widths)))
              .limit(1 + random.nextInt(400))
              .sorted()
              .distinct()
              .toArray();
      long mask = Records.maskOf(records);
      long[] decoded = new long[records.length];
      for (int at = 0; at < records.length; ) {
        int count = BlockFormat.fitting(records, at, records.length, mask);
        assertThat(format.encode(records, at, count, mask, bytes, 0)).isPositive();
        for (int i = at; i < at + count; i++) {
          assertThat(BlockFormat.find(bytes, 0, records[at], mask, records[i]))
              .isEqualTo(records[i]);
        }
        assertThat(BlockFormat.find(bytes, 0, records[at], mask, mask))
            .isEqualTo(records[at + count - 1]);
        long from = records[at + random.nextInt(count)] ^ random.nextInt(4);
        long until = records[at + random.nextInt(count)] ^ random.nextInt(4);
        long[] range = new long[count];
        int end = BlockFormat.decodeRange(bytes, 0, records[at], mask, from, until, range, 0);
        assertThat(Arrays.copyOf(range, end))
            .isEqualTo(
                Arrays.stream(records, at, at + count)
                    .filter(r -> r >= from && r < until)
                    .toArray());
        at = BlockFormat.decode(bytes, 0, records[at], mask, Records.END, decoded, at);
      }
      assertThat(decoded).as("seed %d", seed).isEqualTo(records);
    }
  }
}
