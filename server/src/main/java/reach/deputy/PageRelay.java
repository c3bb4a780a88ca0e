package reach.deputy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.manifest.BlockPage;
import reach.manifest.client.ManifestClient;
import reach.runtime.Coalescer;
import reach.runtime.Host;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// On a deputy, looks blocks up for other log nodes. Those that are near each other in the log
/// share one look-up.
public final class PageRelay {

  private final Scheduler scheduler;
  private final ManifestClient manifest;
  private final Coalescer<Long, BlockPage> lookUps;

  private PageRelay(Scheduler scheduler, Supplier<Duration> spacing, ManifestClient manifest) {
    this.scheduler = scheduler;
    this.manifest = manifest;
    lookUps = new Coalescer<>(scheduler, "a page of the log", spacing, this::lookUpAll);
  }

  public static void serve(Host host, ManifestClient manifest) {
    var relay = new PageRelay(host.scheduler(), () -> host.deputies().spacing(), manifest);
    host.transport().serve(BlockPage.DEPUTY_METHOD, relay::answer);
  }

  private byte[] answer(byte[] request, Deadline deadline) {
    return lookUps
        .get(Versioned.read(request, BlockPage.Request.class).after(), 0, deadline)
        .toBytes();
  }

  private List<BlockPage> lookUpAll(List<Long> starts) {
    var pages = new HashMap<Long, BlockPage>();
    BlockPage page = null;
    for (long after : starts.stream().sorted().distinct().toList()) {
      if (page == null || (after >= page.last() && page.last() < page.newest())) {
        page = manifest.pageFromLeader(after, scheduler.afterStall(Timing.QUICK_TIMEOUT));
      }
      pages.put(after, page.from(after));
    }
    return starts.stream().map(pages::get).toList();
  }
}
