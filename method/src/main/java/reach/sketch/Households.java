package reach.sketch;

import static reach.base.Checks.require;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A list of [Household] fingerprints.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Households(long[] positions, int[] placements) {
  public static final Households NONE = new Households(new long[0], new int[0]);

  public Households {
    require(positions.length == placements.length, "each position needs one placement");
  }

  public static Households of(List<Household> households) {
    return new Households(
        households.stream().mapToLong(Household::position).toArray(),
        households.stream().mapToInt(Household::placement).toArray());
  }

  public static Households concatenate(List<Households> parts) {
    int size = parts.stream().mapToInt(Households::size).sum();
    Households all = new Households(new long[size], new int[size]);
    int at = 0;
    for (Households part : parts) {
      System.arraycopy(part.positions, 0, all.positions, at, part.size());
      System.arraycopy(part.placements, 0, all.placements, at, part.size());
      at += part.size();
    }
    return all;
  }

  public int size() {
    return positions.length;
  }

  public Stream<Household> stream() {
    return IntStream.range(0, size()).mapToObj(at -> new Household(positions[at], placements[at]));
  }

  public Households range(int from, int to) {
    return new Households(
        Arrays.copyOfRange(positions, from, to), Arrays.copyOfRange(placements, from, to));
  }

  /// The households at these places in the list, in that order.
  public Households select(int[] places) {
    Households chosen = new Households(new long[places.length], new int[places.length]);
    for (int i = 0; i < places.length; i++) {
      chosen.positions[i] = positions[places[i]];
      chosen.placements[i] = placements[places[i]];
    }
    return chosen;
  }

  public void write(WireWriter out) {
    out.writeLongs(positions);
    out.writeInts(placements);
  }

  public static Households read(WireReader in) {
    return new Households(in.readLongs(), in.readInts());
  }
}
