package reach.gateway.replace;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.LoadSize;
import reach.api.LoadSize.Shrunk;
import reach.base.Deadline;
import reach.base.Shrinkage;
import reach.expiry.LoadRules;
import reach.gateway.change.ChangeIds;
import reach.gateway.change.ChangeSize;
import reach.gateway.change.ChosenSegments;
import reach.gateway.change.LoadCommit;
import reach.gateway.http.Backend;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.LoadContents;
import reach.plan.Names;
import reach.plan.SizeQuery;
import reach.question.Tally;

/// Measures what the commit of an open load would do.
final class LoadGauge {
  private static final int REMEMBERED_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 1_000;

  /// A load's segment is in two tallies and a growing hash table, or in a few lists.
  static final int BYTES_A_SEGMENT = 32;

  /// All that the count of a load depends on.
  private record Version(String load, long segments, Expiry.Terms terms, long lastErasure) {}

  private final Backend backend;

  private final ChangeIds ids;

  /// Adds wait for a commit that they have overtaken, and so should not wait for its count too.
  private final Cache<Version, Tally> counts =
      Caffeine.newBuilder()
          .maximumWeight(REMEMBERED_BYTES)
          .weigher((Version _, Tally count) -> ENTRY_BYTES + count.bytes())
          .build();

  LoadGauge(Backend backend, ChangeIds ids) {
    this.backend = backend;

    this.ids = ids;
  }

  /// From what the catalog knows of the load. Every old pair may go, and every row may be new.
  LoadSize estimate(LoadContents contents, Deadline deadline) {
    RoaringBitmap named = contents.readSegments();
    RoaringBitmap others =
        ChosenSegments.find(LoadCommit.emptiedBy(contents), backend, deadline).numbers();
    SizeQuery.Total old = backend.queries().total(RoaringBitmap.or(named, others), deadline);
    long emptied = RoaringBitmap.andNotCardinality(old.present(), named);
    var size =
        new ChangeSize(
            named.getLongCardinality() + emptied,
            old.pairs() + contents.rows(),
            backend.largestGroups());
    return new LoadSize(
        contents.rows(),
        contents.distinctPairs(),
        named.getLongCardinality(),
        size.pairs(),
        old.pairs(),
        emptied,
        size.fits());
  }

  /// An estimate with the shards' own count of the pairs that would last. They are spared that for
  /// a load that cannot be committed.
  LoadSize counted(
      LoadSize size, long load, LoadContents contents, LoadRules rules, Deadline deadline) {
    if (!size.fits()) {
      return size;
    }
    long lastErasure = backend.manifest().submit(new Command.ReadLastErasure(), deadline).number();
    long snapshot = backend.manifest().head(deadline).snapshot();
    var version = new Version(ids.idOf(load), size.segments(), rules.terms(), lastErasure);
    Tally after = counts.getIfPresent(version);
    if (after == null) {
      after = backend.past().staged(snapshot, rules.lastingPairs(load), deadline);
      counts.put(version, after);
    }
    Tally before = backend.past().sizes(snapshot, contents.readSegments(), deadline);
    return size.counted(after.total(), mostShrunk(before, after));
  }

  private @Nullable Shrunk mostShrunk(Tally before, Tally after) {
    var kept = new Int2IntOpenHashMap();
    after.forEach(kept::put);
    Names names = backend.dictionary().names();
    Comparator<Shrunk> worstFirst =
        Comparator.comparingDouble(
                (Shrunk each) -> (double) each.distinctPairs() / (double) each.pairsBefore())
            .thenComparing(Shrunk::segment);
    var worst = new AtomicReference<@Nullable Shrunk>();
    before.forEach(
        (segment, pairs) -> {
          if (Shrinkage.isTooMuch(kept.get(segment), pairs)) {
            var shrunk = new Shrunk(names.name(segment), kept.get(segment), pairs);
            worst.accumulateAndGet(shrunk, BinaryOperator.minBy(Comparator.nullsLast(worstFirst)));
          }
        });
    return worst.get();
  }
}
