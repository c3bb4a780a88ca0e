package reach.gateway;

import io.javalin.http.Context;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/// A gateway's lanes.
///
/// @param longQueries for those with long lists, so that short ones never queue behind them
/// @param control for small requests that only the catalog answers
record Lanes(Lane queries, Lane longQueries, Lane batches, Lane control) {
  private static final int SHORT_BODY_BYTES = 64 << 10;

  /// Shares out under half of the heap. The rest is for the solver and the node's other roles.
  static Lanes forHeap(long heapBytes) {
    return new Lanes(
        new Lane("queries", 1024, 256, heapBytes / 16, QueryRoutes::expectedBytes),
        new Lane("long queries", 512, 128, heapBytes / 8, QueryRoutes::expectedBytes),
        new Lane("batches", 256, 256, heapBytes / 4, Ingest::expectedBytes),
        new Lane("control requests", 256, 256, 0, _ -> 0));
  }

  Lane forQuery(Context context) {
    return hasShortBody(context) ? queries : longQueries;
  }

  /// A body whose length cannot be known beforehand counts as long.
  static boolean hasShortBody(Context context) {
    long length = context.req().getContentLengthLong();
    boolean known = length >= 0 && context.header("Content-Encoding") == null;
    return known && length <= SHORT_BODY_BYTES;
  }

  int maxThreads() {
    return all().stream().mapToInt(Lane::maxThreads).sum();
  }

  void report(MeterRegistry meters) {
    for (Lane lane : all()) {
      Gauge.builder("reach.http.requests", lane, Lane::requests)
          .tag("lane", lane.name())
          .register(meters);
      Gauge.builder("reach.http.waiting", lane, Lane::waiting)
          .tag("lane", lane.name())
          .register(meters);
      Gauge.builder("reach.http.held.bytes", lane, Lane::heldBytes)
          .tag("lane", lane.name())
          .register(meters);
    }
  }

  private List<Lane> all() {
    return List.of(queries, longQueries, batches, control);
  }
}
