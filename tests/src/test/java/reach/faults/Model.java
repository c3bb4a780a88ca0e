package reach.faults;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.faults.Question.Target;

/// The truth about one snapshot: the households of each segment, and exact greedy on them.
final class Model {
  private record Candidate(String segment, Members members, long gain) {}

  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.comparingLong(Candidate::gain).reversed().thenComparing(Candidate::segment);

  private final Dataset data;
  private final List<String> names;
  private final int words;
  private final List<Members> byNumber = new ArrayList<>();
  private final Map<String, Members> byName = new HashMap<>();
  private final BitSet erased = new BitSet();
  private long extras;

  Model(Dataset data) {
    this.data = data;
    names = data.segments();
    words = Math.ceilDiv(data.households(), Long.SIZE);
    for (int i = 0; i < names.size(); i++) {
      byNumber.add(i < Dataset.SEGMENTS ? new Members.Dense(words) : new Members.Sparse());
      byName.put(names.get(i), byNumber.getLast());
    }
  }

  void add(int batch) {
    data.pairs(batch, (segment, household) -> byNumber.get(segment).add(household));
    Members marker = new Members.Sparse();
    IntStream.of(data.members(batch)).limit(Dataset.MARKED).forEach(marker::add);
    byName.put(data.marker(batch), marker);
    extras += Dataset.extras(batch);
  }

  void apply(Change.Row row) {
    Members members = byName.computeIfAbsent(row.segment(), _ -> new Members.Sparse());
    if (row.removal()) {
      members.remove(row.household());
    } else if (!erased.get(row.household())) {
      members.add(row.household());
    }
  }

  void delete(Question.Selection selection) {
    byName.keySet().stream().filter(selection::matches).map(byName::get).forEach(Members::clear);
  }

  /// The household's later pairs are dropped too.
  void erase(int household) {
    erased.set(household);
    byName.values().forEach(members -> members.remove(household));
  }

  /// The number of segments with this prefix, which must take in all the extra ones or none.
  long matches(String prefix) {
    return sizes(prefix).count() + (data.extraPrefix().startsWith(prefix) ? extras : 0);
  }

  /// Leaves out the extra segments, since none is larger than a marker.
  List<Long> largestSizes(String prefix, int limit) {
    return sizes(prefix).sorted(Comparator.reverseOrder()).limit(limit).toList();
  }

  private Stream<Long> sizes(String prefix) {
    return byName.keySet().stream()
        .filter(segment -> segment.startsWith(prefix))
        .map(this::size)
        .filter(size -> size > 0);
  }

  boolean holds(String segment) {
    return size(segment) > 0;
  }

  long reach(List<String> segments, @Nullable Target target) {
    return gains(segments, target).stream().mapToLong(Long::longValue).sum();
  }

  /// What each segment adds to those before it.
  List<Long> gains(List<String> segments, @Nullable Target target) {
    long[] uncovered = audience(target);
    List<Long> gains = new ArrayList<>();
    for (String segment : segments) {
      Members members = members(segment);
      gains.add((long) members.countIn(uncovered));
      members.removeFrom(uncovered);
    }
    return gains;
  }

  long size(String segment) {
    return members(segment).size();
  }

  /// Extends `start` to at most `k` segments by exact greedy. Markers are too small to compete.
  List<String> greedy(Question question, List<String> start) {
    long[] uncovered = audience(question.target());
    start.forEach(segment -> members(segment).removeFrom(uncovered));
    var queue = new PriorityQueue<>(BEST_FIRST);
    for (int i = 0; i < names.size(); i++) {
      if (question.mayPick(names.get(i))) {
        queue.add(new Candidate(names.get(i), byNumber.get(i), byNumber.get(i).size()));
      }
    }
    List<String> picks = new ArrayList<>(start);
    while (picks.size() < question.k() && !queue.isEmpty()) {
      Candidate best = queue.remove();
      long gain = best.members.countIn(uncovered);
      if (gain > 0 && gain == best.gain) {
        picks.add(best.segment);
        best.members.removeFrom(uncovered);
      } else if (gain > 0) {
        queue.add(new Candidate(best.segment, best.members, gain));
      }
    }
    return picks;
  }

  /// The plan that `k` of the largest candidates make. It leaves out the extra segments.
  List<String> largest(Question question) {
    Stream<String> ranked =
        byName.keySet().stream()
            .filter(segment -> question.mayPick(segment) && holds(segment))
            .sorted(Comparator.comparingLong(this::size).reversed().thenComparing(name -> name));
    return Stream.concat(question.included().stream(), ranked)
        .distinct()
        .limit(question.k())
        .toList();
  }

  /// @param target has a clause, since the model does not know the rest of the cluster's households
  long households(Target target) {
    return Arrays.stream(audience(target)).map(Long::bitCount).sum();
  }

  private boolean isExtra(String segment) {
    return segment.startsWith(data.extraPrefix())
        && byName.containsKey(
            segment.substring(0, segment.lastIndexOf('/')).replace("/extra/", "/"));
  }

  private long[] audience(@Nullable Target target) {
    long[] audience = new long[words];
    Arrays.fill(audience, -1L);
    if (target != null) {
      target.clauses().forEach(clause -> retainAny(audience, clause));
      target.noneOf().forEach(segment -> members(segment).removeFrom(audience));
    }
    return audience;
  }

  private void retainAny(long[] audience, List<String> segments) {
    long[] union = new long[words];
    segments.forEach(segment -> members(segment).addTo(union));
    for (int i = 0; i < words; i++) {
      audience[i] &= union[i];
    }
  }

  private Members members(String segment) {
    Members members = byName.get(segment);
    if (members == null) {
      members = new Members.Sparse();
      if (isExtra(segment)) {
        String[] numbers = segment.substring(data.extraPrefix().length()).split("/", 2);
        data.extraMembers(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]))
            .forEach(members::add);
      }
    }
    return members;
  }
}
