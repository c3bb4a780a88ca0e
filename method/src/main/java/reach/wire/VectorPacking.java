package reach.wire;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static reach.wire.WireWriter.PACKED_BLOCK;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/// The vector twins of the loops that pack and unpack a whole block. A vector of values takes whole
/// bytes, so each is done by itself. They may touch [#SLACK] bytes past the block.
final class VectorPacking {
  static final int SLACK = 64;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final IntVector IOTA = IntVector.zero(INTS).addIndex(1);

  /// Two values this wide are first joined in one lane.
  private static final int WIDEST_IN_PAIRS = 16;

  /// By width, two vectors for each field that a packed word may have bits of: its lane, and what
  /// puts it in place. That is a shift to the right for the first, and a factor for the others.
  private static final int[][] FIELDS = new int[Integer.SIZE][];

  static {
    for (int width = 1; width < Integer.SIZE; width++) {
      FIELDS[width] = fieldsOf(width);
    }
  }

  private VectorPacking() {}

  private static int[] fieldsOf(int width) {
    int step = width <= WIDEST_IN_PAIRS ? 2 : 1;
    int bits = step * width;
    int fields = LANES / step;
    int terms = Math.min(fields, Math.ceilDiv(Integer.SIZE - 1, bits) + 1);
    int[] table = new int[2 * terms * LANES];
    for (int word = 0; Integer.SIZE * word < fields * bits; word++) {
      int first = Integer.SIZE * word / bits;
      for (int term = 0; term < terms && first + term < fields; term++) {
        int shift = (first + term) * bits - Integer.SIZE * word;
        table[2 * term * LANES + word] = (first + term) * step;
        table[(2 * term + 1) * LANES + word] =
            term == 0 ? -shift : shift < Integer.SIZE ? 1 << shift : 0;
      }
    }
    return table;
  }

  /// As [Gaps#between] for whole vectors from the front. It says how many that was.
  static int gaps(int[] values, int from, int count, int[] gaps, int start) {
    int whole = count & -LANES;
    for (int i = 0; i < whole; i += LANES) {
      IntVector.fromArray(INTS, values, from + i)
          .add(IntVector.fromArray(INTS, values, from + i - 1).not())
          .intoArray(gaps, start + i);
    }
    return whole;
  }

  /// Every bit that one of a block's values has.
  static int bitsIn(int[] values, int from) {
    IntVector any = IntVector.fromArray(INTS, values, from);
    for (int i = LANES; i < PACKED_BLOCK; i += LANES) {
      any = any.or(IntVector.fromArray(INTS, values, from + i));
    }
    return any.reduceLanes(OR);
  }

  static void pack(int[] values, int from, int width, byte[] bytes, int start) {
    int[] table = FIELDS[width];
    // Wider values are moved to where they were.
    int joined = width <= WIDEST_IN_PAIRS ? width : Integer.SIZE;
    for (int i = 0; i < PACKED_BLOCK; i += LANES) {
      LongVector pairs = IntVector.fromArray(INTS, values, from + i).reinterpretAsLongs();
      IntVector fields =
          pairs
              .and(0xFFFF_FFFFL)
              .or(pairs.lanewise(LSHR, Integer.SIZE).lanewise(LSHL, joined))
              .reinterpretAsInts();
      IntVector words =
          IntVector.fromArray(INTS, table, 0)
              .selectFrom(fields)
              .lanewise(LSHR, IntVector.fromArray(INTS, table, LANES));
      for (int at = 2 * LANES; at < table.length; at += 2 * LANES) {
        IntVector field = IntVector.fromArray(INTS, table, at).selectFrom(fields);
        words = words.or(field.mul(IntVector.fromArray(INTS, table, at + LANES)));
      }
      words.reinterpretAsBytes().intoArray(bytes, start + i * width / Byte.SIZE);
    }
  }

  static void unpack(byte[] bytes, int start, int width, int[] values, int from) {
    IntVector bit = IOTA.mul(width);
    IntVector word = bit.lanewise(LSHR, 5);
    for (int i = 0; i < PACKED_BLOCK; i += LANES) {
      IntVector words =
          ByteVector.fromArray(BYTES, bytes, start + i * width / Byte.SIZE).reinterpretAsInts();
      IntVector low = word.selectFrom(words).lanewise(LSHR, bit);
      IntVector high = word.add(1).selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, bit.not());
      low.or(high).and((1 << width) - 1).intoArray(values, from + i);
    }
  }
}
