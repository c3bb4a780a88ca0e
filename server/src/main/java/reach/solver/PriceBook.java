package reach.solver;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import reach.admission.HeapShares;
import reach.base.Deadline;
import reach.change.Detail;
import reach.change.DetailColumn;
import reach.manifest.ManifestReader;
import reach.plan.Names;
import reach.plan.PriceTable;
import reach.plan.Prices;
import reach.plan.Shards;
import reach.plan.SizeTable;
import reach.plan.WorkLimit;
import reach.question.Question;
import reach.question.Reply;

/// Gets prices from the shards for the queries that need them: those of a few segments, or a table
/// of all, which [PriceTables] keeps for as long as no details change.
final class PriceBook implements AutoCloseable {
  /// Looking up this many takes the shards about as long as a plan's round.
  private static final int FEW_SEGMENTS = 20_000;

  private final Routes routes;
  private final Names names;
  private final Consumer<Deadline> syncNames;
  private final PriceTables tables = new PriceTables(HeapShares.PRICE_BYTES);

  PriceBook(Routes routes, Names names, Consumer<Deadline> syncNames) {
    this.routes = routes;
    this.names = names;
    this.syncNames = syncNames;
  }

  @Override
  public void close() {
    tables.clear();
  }

  /// One query's prices, at one snapshot. Closing it gives its table back.
  final class At implements Prices.Finder, AutoCloseable {
    private final long snapshot;
    private final long describedAt;
    private final WorkLimit limit;
    private final Deadline deadline;
    private final int knownNames = names.size();
    private final List<PriceTables.Lease> leases = new ArrayList<>();
    private boolean used;
    private boolean lookedUp;

    /// @param head a read of the catalog that covers the snapshot
    At(long snapshot, ManifestReader.Head head, WorkLimit limit, Deadline deadline) {
      this.snapshot = snapshot;
      this.limit = limit;
      this.deadline = deadline;
      describedAt = head.describedAt();
    }

    /// Whether what it found is also right for a later state of the log. A segment whose name has
    /// come since may have a price that was not looked up.
    boolean holdsAt(ManifestReader.Head later) {
      return !used
          || (later.describedAt() == describedAt && (!lookedUp || names.size() == knownNames));
    }

    @Override
    public Prices find(RoaringBitmap segments) {
      used = true;
      if (describedAt == 0) {
        return UNPRICED.find(segments);
      }
      long version = Math.min(describedAt, snapshot);
      if (knownNames > FEW_SEGMENTS
          && !segments.cardinalityExceeds(FEW_SEGMENTS)
          && !tables.has(version)) {
        lookedUp = true;
        return lookUp(segments);
      }
      PriceTables.Lease lease = tables.lease(version);
      leases.add(lease);
      return lease.get(deadline, this::fetchAll);
    }

    private Prices lookUp(RoaringBitmap segments) {
      Shards shards = routes.gather(snapshot, deadline);
      var prices = new Int2IntOpenHashMap();
      for (Reply reply :
          shards.ask(List.of(new Question.DetailsOf(segments.toArray(), shards.groups())))) {
        for (DetailColumn column : reply.details()) {
          for (int i = 0; column.detail() == Detail.CPM && i < column.size(); i++) {
            prices.put(column.segments()[i], Detail.thousandthsIn(column.value(i)));
          }
        }
      }
      return new Prices.Listed(prices);
    }

    private PriceTable fetchAll() {
      // A segment can have a name before its first pair, which is when the sizes would bring it.
      syncNames.accept(deadline);
      int count = names.size();
      limit.holdBytes(SizeTable.surveyBytes(count) + PriceTable.bytesToFetch(count));
      return new PriceTable(routes.gather(snapshot, deadline), count);
    }

    @Override
    public void close() {
      leases.forEach(PriceTables.Lease::close);
    }
  }
}
