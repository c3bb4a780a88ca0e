package reach.solver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;

/// How long plans of each *shape* have lately run. A shape is the rough size of each part of a
/// request. Thread-safe. See journal/dear-plans-first.md.
final class RunTimes {
  private static final int MOST_SHAPES = 4_096;

  /// A mean is of about this many plans.
  private static final int SMOOTHING = 5;

  /// One very slow plan says little of the next.
  static final Duration LONGEST = Duration.ofMillis(700);

  private final Cache<List<Integer>, Mean> byShape =
      Caffeine.newBuilder().maximumSize(MOST_SHAPES).build();
  private final Mean ofAll = new Mean();

  /// One shape's. Until a plan of it has run, it is that of all plans.
  final class Mean {
    private volatile long nanos;

    Duration expected() {
      return Duration.ofNanos(nanos > 0 ? nanos : ofAll.nanos);
    }

    void ran(Duration time) {
      add(time);
      ofAll.add(time);
    }

    private synchronized void add(Duration time) {
      long capped = Math.min(time.toNanos(), LONGEST.toNanos());
      nanos = nanos == 0 ? capped : nanos + (capped - nanos) / SMOOTHING;
    }
  }

  Mean of(PlanRequest request) {
    return byShape.get(shapeOf(request), _ -> new Mean());
  }

  private static List<Integer> shapeOf(PlanRequest request) {
    List<Selection> pool = request.candidates() == null ? List.of() : request.candidates().parts();
    Target target = request.target();
    return IntStream.of(
            request.k(),
            request.include().size(),
            pool.stream().mapToInt(part -> part.prefixes().size()).sum(),
            pool.stream().mapToInt(part -> part.segments().size()).sum(),
            pool.stream().anyMatch(part -> !part.words().isEmpty()) ? 1 : 0,
            request.usesSeeds() ? 1 : 0,
            target.allOf().size(),
            target.anyOf().size(),
            target.noneOf().size(),
            target.allOfAny().size(),
            request.exact() ? 1 : 0,
            request.prove() ? 1 : 0,
            request.pricing().budget() == null ? 0 : 1)
        .mapToObj(Integer::highestOneBit)
        .toList();
  }
}
