package reach.manifest;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Names one block for ever.
///
/// @param bornMillis the catalog's time as its writer knew it, which limits when it can be
///   committed; see [reach.manifest.machine.BlockLog]
/// @param nonce random
public record BlockId(long bornMillis, long nonce) implements Comparable<BlockId> {
  /// How long after its birth a block can be committed.
  public static final long COMMIT_WINDOW_MILLIS = 60_000;

  private static final HexFormat HEX = HexFormat.of();
  private static final Comparator<BlockId> ORDER =
      Comparator.comparingLong(BlockId::bornMillis).thenComparingLong(BlockId::nonce);

  /// Reads what [#toString] wrote.
  public static Optional<BlockId> parse(String text) {
    if (text.length() != 32 || !text.chars().allMatch(HexFormat::isHexDigit)) {
      return Optional.empty();
    }
    return Optional.of(
        new BlockId(
            HexFormat.fromHexDigitsToLong(text, 0, 16),
            HexFormat.fromHexDigitsToLong(text, 16, 32)));
  }

  public static BlockId read(WireReader in) {
    return new BlockId(in.readLong(), in.readLong());
  }

  public void write(WireWriter out) {
    out.writeLong(bornMillis);
    out.writeLong(nonce);
  }

  @Override
  public int compareTo(BlockId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return HEX.toHexDigits(bornMillis) + HEX.toHexDigits(nonce);
  }
}
