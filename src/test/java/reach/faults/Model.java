package reach.faults;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.faults.Question.Target;

/// The truth about one snapshot: a bitmap of households for each segment, and exact greedy on them.
final class Model {
  private record Candidate(String segment, long gain) {}

  private final Dataset data;
  private final List<String> names;
  private final int words;
  private final long[][] bitmaps;
  private final Map<String, long[]> byName = new HashMap<>();
  private final Map<String, Integer> markers = new HashMap<>();

  Model(Dataset data) {
    this.data = data;
    names = data.segments();
    words = Math.ceilDiv(data.households(), Long.SIZE);
    bitmaps = new long[names.size()][words];
    for (int i = 0; i < names.size(); i++) {
      byName.put(names.get(i), bitmaps[i]);
    }
  }

  void add(int batch) {
    data.pairs(batch, (segment, household) -> set(bitmaps[segment], household));
    markers.put(data.marker(batch), batch);
  }

  boolean holds(String segment) {
    return byName.containsKey(segment) || markers.containsKey(segment) || lone(segment);
  }

  long reach(List<String> segments, @Nullable Target target) {
    return overlap(union(segments), audience(target));
  }

  /// What each segment adds to those before it.
  List<Long> gains(List<String> segments, @Nullable Target target) {
    long[] uncovered = audience(target);
    List<Long> gains = new ArrayList<>();
    for (String segment : segments) {
      long[] members = members(segment);
      gains.add(overlap(members, uncovered));
      remove(uncovered, members);
    }
    return gains;
  }

  long size(String segment) {
    long[] members = members(segment);
    return overlap(members, members);
  }

  /// Extends `start` to at most `k` segments by exact greedy. Markers are too small to compete.
  List<String> greedy(Question question, List<String> start) {
    long[] uncovered = audience(question.target());
    remove(uncovered, union(start));
    var queue =
        new PriorityQueue<>(
            Comparator.comparingLong(Candidate::gain).reversed().thenComparing(Candidate::segment));
    names.stream()
        .filter(question::mayPick)
        .forEach(name -> queue.add(new Candidate(name, Long.MAX_VALUE)));
    List<String> picks = new ArrayList<>(start);
    while (picks.size() < question.k() && !queue.isEmpty()) {
      Candidate best = queue.remove();
      long gain = overlap(byName.get(best.segment()), uncovered);
      if (gain == best.gain()) {
        picks.add(best.segment());
        remove(uncovered, byName.get(best.segment()));
      } else if (gain > 0) {
        queue.add(new Candidate(best.segment(), gain));
      }
    }
    return picks;
  }

  private boolean lone(String segment) {
    return segment.startsWith(data.lonePrefix())
        && markers.containsKey(
            segment.substring(0, segment.lastIndexOf('/')).replace("/lone/", "/"));
  }

  private long[] audience(@Nullable Target target) {
    long[] audience = new long[words];
    Arrays.fill(audience, -1L);
    if (target != null) {
      target.allOf().forEach(segment -> retain(audience, union(List.of(segment))));
      if (!target.anyOf().isEmpty()) {
        retain(audience, union(target.anyOf()));
      }
      remove(audience, union(target.noneOf()));
    }
    return audience;
  }

  private long[] members(String segment) {
    return byName.containsKey(segment) ? byName.get(segment) : union(List.of(segment));
  }

  private long[] union(List<String> segments) {
    long[] union = new long[words];
    for (String segment : segments) {
      long[] bitmap = byName.get(segment);
      if (bitmap != null) {
        for (int i = 0; i < words; i++) {
          union[i] |= bitmap[i];
        }
      } else if (lone(segment)) {
        set(union, 0);
      } else if (markers.containsKey(segment)) {
        IntStream.of(data.members(markers.get(segment)))
            .limit(Dataset.MARKED)
            .forEach(household -> set(union, household));
      }
    }
    return union;
  }

  private static void set(long[] bitmap, int household) {
    bitmap[household / Long.SIZE] |= 1L << household;
  }

  private static void retain(long[] bitmap, long[] other) {
    for (int i = 0; i < bitmap.length; i++) {
      bitmap[i] &= other[i];
    }
  }

  private static void remove(long[] bitmap, long[] other) {
    for (int i = 0; i < bitmap.length; i++) {
      bitmap[i] &= ~other[i];
    }
  }

  private static long overlap(long[] a, long[] b) {
    int count = 0;
    for (int i = 0; i < a.length; i++) {
      count += Long.bitCount(a[i] & b[i]);
    }
    return count;
  }
}
