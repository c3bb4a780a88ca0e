package reach.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static reach.wire.WireWriter.PACKED_BLOCK;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VectorPackingTest {
  @Test
  void vectorsWriteAndReadTheBytesThatScalarLoopsDoAtEveryWidth() {
    assumeTrue(Simd.ENABLED);
    for (int seed = 0; seed < 31 * 20; seed++) {
      var random = new Random(seed);
      int width = 1 + seed % 31;
      int[] values = random.ints(PACKED_BLOCK).map(bits -> bits >>> -width).toArray();
      int length = WireWriter.packedBytes(PACKED_BLOCK, width);
      byte[] scalar = new byte[length + VectorPacking.SLACK];
      random.nextBytes(scalar);
      byte[] vector = scalar.clone();

      WireWriter.packOneByOne(values, 0, PACKED_BLOCK, width, scalar, 0);
      VectorPacking.pack(values, 0, width, vector, 0);
      assertThat(Arrays.copyOf(vector, length))
          .as("seed %d", seed)
          .isEqualTo(Arrays.copyOf(scalar, length));

      int[] read = new int[PACKED_BLOCK];
      VectorPacking.unpack(scalar, 0, width, read, 0);
      assertThat(read).as("seed %d", seed).isEqualTo(values);
      Arrays.fill(read, 0);
      WireReader.unpackOneByOne(vector, 0, width, read, 0, PACKED_BLOCK);
      assertThat(read).as("seed %d", seed).isEqualTo(values);
    }
  }
}
