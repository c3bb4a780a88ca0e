package reach.bench.exact;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.generate.PairSource;

/// Works out which segments a question allows.
public final class Pool {
  private Pool() {}

  /// The segments that may be picked after those in `include`.
  public static BitSet of(PairSource source, PlanRequest request) {
    BitSet pool = new BitSet();
    if (request.candidates() == null) {
      pool.set(0, source.segments());
    } else {
      mark(source, request.candidates(), pool, true);
    }
    mark(source, request.exclude(), pool, false);
    mark(source, new Selection(List.of(), request.include()), pool, false);
    mark(source, namedIn(request.target()), pool, false);
    return pool;
  }

  /// The segments that a target names, which are never picked.
  public static Selection namedIn(Target target) {
    Stream<List<String>> lists =
        Stream.concat(Stream.of(target.allOf(), target.noneOf()), target.alternatives().stream());
    return new Selection(List.of(), lists.flatMap(List::stream).toList());
  }

  private static void mark(PairSource source, Selection selection, BitSet pool, boolean allowed) {
    for (String prefix : selection.prefixes()) {
      pool.set(source.firstFrom(prefix), source.endOf(prefix), allowed);
    }
    for (int segment : known(source, selection.segments())) {
      pool.set(segment, allowed);
    }
  }

  /// The numbers of those IDs that the source has, in the same order.
  public static int[] known(PairSource source, List<String> ids) {
    return ids.stream().mapToInt(source::find).filter(segment -> segment >= 0).toArray();
  }
}
