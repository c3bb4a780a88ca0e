package reach.api;

import static java.util.Objects.requireNonNullElse;
import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/// The segments that are like a *seed* of households, other than those that the seed names.
///
/// A segment's *index* is its share of the seed's households, over its share of all households.
///
/// @param minIndex null for 1 in a plan, and for any index in a search
/// @param minOverlap the fewest of the seed's households that a segment must hold, or null for
///   [#USUAL_OVERLAP]
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Likeness(Target seed, @Nullable BigDecimal minIndex, @Nullable Integer minOverlap) {
  public static final int USUAL_OVERLAP = 100;

  private static final int MAX_EXPONENT = 200;

  public Likeness {
    require(!seed.equals(Target.EVERYONE), "like names no segment; give all_of, any_of or none_of");
    require(
        minIndex == null
            || (minIndex.signum() >= 0 && Math.abs((long) minIndex.scale()) <= MAX_EXPONENT),
        "min_index must be a number from 0 up, without too many digits");
    require(minOverlap == null || minOverlap >= 1, "min_overlap must be 1 or more");
  }

  /// Like the households of one segment.
  public static Likeness of(String segment) {
    return new Likeness(Target.of(segment), null, null);
  }

  public Likeness withMinIndex(BigDecimal minIndex) {
    return new Likeness(seed, minIndex, minOverlap);
  }

  public Likeness withMinOverlap(int minOverlap) {
    return new Likeness(seed, minIndex, minOverlap);
  }

  public int leastOverlap() {
    return requireNonNullElse(minOverlap, USUAL_OVERLAP);
  }
}
