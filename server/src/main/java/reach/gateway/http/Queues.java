package reach.gateway.http;

import io.javalin.http.Context;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import reach.admission.AdmissionQueue;
import reach.admission.HeapShares;
import reach.admission.MemoryPool;

/// One queue for each class of request, so that none can starve another. They bound the memory of
/// the requests themselves and of their answers. The solver reserves what it works with.
///
/// @param longQueries for those with long lists, so that short ones never queue behind them
/// @param heldBatches for bulk batches that wait for the replicas, so that live ones never queue
///   behind them. None may wait to enter it, since it would keep its room in `batches` meanwhile.
/// @param control for small requests. Only those about a load or a rule hold memory, for its
///   segments.
public record Queues(
    AdmissionQueue queries,
    AdmissionQueue longQueries,
    AdmissionQueue searches,
    AdmissionQueue batches,
    AdmissionQueue heldBatches,
    AdmissionQueue control) {

  /// The classes seldom peak together, and their pool bounds them when they do.
  public static Queues forHeap(long heapBytes) {
    MemoryPool pool = HeapShares.REQUESTS;
    return new Queues(
        new AdmissionQueue("queries", 1024, 256, heapBytes / 16, pool),
        new AdmissionQueue("long queries", 512, 128, heapBytes / 8, pool),
        new AdmissionQueue("searches", 256, 256, 0, pool),
        new AdmissionQueue("batches", 256, 256, heapBytes / 16 * 3, pool),
        new AdmissionQueue("held batches", 256, 0, heapBytes / 16 * 3, pool),
        new AdmissionQueue("control requests", 256, 256, heapBytes / 8, pool));
  }

  public AdmissionQueue forQuery(Context context) {
    return Exchange.hasShortBody(context) ? queries : longQueries;
  }

  public void report(MeterRegistry meters) {
    for (AdmissionQueue queue :
        List.of(queries, longQueries, searches, batches, heldBatches, control)) {
      queue.report(meters, "reach.http", "lane");
    }
  }
}
