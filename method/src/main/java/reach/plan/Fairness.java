package reach.plan;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Audience;
import reach.sketch.Arc;

/// Tests whether the start of a circle is fair to the large segments that a plan names.
///
/// One of them may have been made from an earlier plan, whose picks were the lucky ones there. Its
/// name does not show that, but its size is known, and so is the share that a fair arc would have.
public final class Fairness {
  private static final int MOST_NAMES = 16;

  /// A plan's households may have been saved in parts, such as by county. The sample of a smaller
  /// part is too small to show its luck.
  private static final int LEAST_SIZE = 10_000;

  /// Enough to show an excess of 1%, and few enough that the least sample of a plan stands out.
  private static final double SAMPLED = 100_000;

  private static final double MOST_RATE = 0.25;

  /// A false alarm costs a second plan, and comes for one name in 370.
  private static final double DEVIATIONS = 3;

  /// Names that are out by less than this share of a plan's reach have not misled it.
  private static final double HARMLESS = 0.005;

  private record Name(int segment, int size) {
    double rate() {
      return Math.min(MOST_RATE, SAMPLED / size);
    }

    /// The households by which it seems larger or smaller, or 0 if chance explains that.
    double distortion(long sampled) {
      double expected = size * rate();
      double off = Math.abs((double) sampled - expected);
      return off > DEVIATIONS * Math.sqrt(expected * (1 - rate())) ? off / rate() : 0;
    }
  }

  /// Its questions go with the source's next round.
  public interface Test {
    boolean passesFor(long reach);
  }

  private final List<Name> names;

  /// @param lists the largest of each are tested, so that one cannot crowd out another's
  public Fairness(List<RoaringBitmap> lists, SizeTable sizes) {
    names = lists.stream().flatMap(list -> largestOf(list, sizes)).distinct().toList();
  }

  private static Stream<Name> largestOf(RoaringBitmap named, SizeTable sizes) {
    // The table's highest size stands for any from there on.
    List<Name> large =
        Arrays.stream(named.toArray())
            .mapToObj(segment -> new Name(segment, sizes.sizeOf(segment)))
            .filter(name -> name.size >= LEAST_SIZE && name.size < Integer.MAX_VALUE)
            .sorted(Comparator.comparingInt(Name::size).reversed())
            .toList();
    // Numbers must not decide a tie.
    int tooSmall = large.size() > MOST_NAMES ? large.get(MOST_NAMES).size : 0;
    return large.stream().filter(name -> name.size > tooSmall);
  }

  public Test of(Arc circle, Source source) {
    List<Supplier<long[]>> sampled =
        names.stream()
            .map(
                name ->
                    source.lengths(
                        Audience.EVERYONE, new int[] {name.segment}, circle.atRate(name.rate())))
            .toList();
    return reach -> {
      long distortion = 0;
      for (int at = 0; at < names.size(); at++) {
        distortion += Math.round(names.get(at).distortion(sampled.get(at).get()[0]));
      }
      return (double) distortion <= HARMLESS * (double) reach;
    };
  }
}
