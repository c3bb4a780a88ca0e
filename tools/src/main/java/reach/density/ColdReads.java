package reach.density;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reach.bench.report.Spread;
import reach.bench.report.Table;
import reach.bench.workload.QueryClass;
import reach.store.Store;

/// Empties the page cache of a store's files, and counts what is then read. It needs Linux and GNU
/// `dd`.
final class ColdReads {
  private record Replay(QueryClass kind, long nanos, long bytes, long faults) {}

  private ColdReads() {}

  /// Asks the store what one shard was asked for each plan, and tabulates both halves of the plans.
  static String replay(Store store, List<PlanCosts.Cost> plans) {
    List<Replay> replays = new ArrayList<>();
    for (PlanCosts.Cost plan : plans) {
      long bytes = Meter.bytesReadByThread();
      long waits = Meter.diskWaits();
      long start = System.nanoTime();
      plan.replayOn(store);
      replays.add(
          new Replay(
              plan.kind(),
              System.nanoTime() - start,
              Meter.bytesReadByThread() - bytes,
              Meter.diskWaits() - waits));
    }
    int half = replays.size() / 2;
    return "%s%n%s"
        .formatted(
            table("first half", replays.subList(0, half)),
            table("second half", replays.subList(half, replays.size())));
  }

  private static Table table(String title, List<Replay> replays) {
    return new Table(title, "wall ms", "most", "MB read", "disk waits", "most")
        .byClass(
            replays,
            Replay::kind,
            some ->
                PlanCosts.cells(
                    new Spread(some, Replay::nanos).mean() / 1e6,
                    new Spread(some, Replay::nanos).max() / 1e6,
                    new Spread(some, Replay::bytes).mean() / 1e6,
                    new Spread(some, Replay::faults).mean(),
                    new Spread(some, Replay::faults).max()));
  }

  /// The store must be closed, because mapped pages stay.
  static void evict(Path dir) throws IOException, InterruptedException {
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        List<String> command =
            List.of("dd", "if=" + file, "iflag=nocache", "count=0", "status=none");
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
          throw new IOException("dd could not evict " + file);
        }
      }
    }
  }
}
