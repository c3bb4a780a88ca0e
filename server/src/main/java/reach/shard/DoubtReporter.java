package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import reach.base.Deadline;
import reach.change.SliceFormat;
import reach.cluster.Member;
import reach.log.LogReader;
import reach.manifest.Progress;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Tells the voters of this node's [DoubtedSegments], and follows the log to see them loaded again.
/// It needs no replica for that, since the group may have moved away.
final class DoubtReporter {
  private final Host host;
  private final ManifestClient manifest;
  private final DoubtedSegments doubts;
  private final LogReader log;
  private boolean hasReported;
  private long followed;

  DoubtReporter(Host host, ManifestClient manifest, DoubtedSegments doubts) {
    this.host = host;
    this.manifest = manifest;
    this.doubts = doubts;
    log = new LogReader(host, manifest);
  }

  /// Returns how long to rest.
  Duration step() throws IOException {
    SortedMap<Path, DoubtedSegments.Note> notes = doubts.reread();
    if (hasReported || !notes.isEmpty()) {
      report(notes.values());
    }
    hasReported = !notes.isEmpty();
    return hasReported ? follow(notes.values()) : Timing.CHECK_PERIOD;
  }

  private void report(Collection<DoubtedSegments.Note> notes) {
    List<String> ids =
        DoubtReport.firstOf(notes.stream().flatMap(note -> note.segments().values().stream()));
    byte[] report = Versioned.write(new DoubtReport(host.name(), notes.size(), ids));
    Deadline deadline = host.scheduler().after(Timing.BRIEF_TIMEOUT);
    for (Member voter : manifest.layout().voters().all()) {
      var _ = host.transport().call(voter.rpc(), DoubtReport.METHOD, report, deadline);
    }
  }

  /// Replacements and deletions are in every group's slice, so one group's will do.
  private Duration follow(Collection<DoubtedSegments.Note> notes) throws IOException {
    Progress progress = manifest.progress();
    long oldest = notes.stream().mapToLong(DoubtedSegments.Note::snapshot).min().orElseThrow();
    long after = Math.max(followed, Math.max(oldest, progress.truncated()));
    if (after >= progress.snapshot()) {
      return Timing.UPKEEP_PERIOD;
    }
    LogReader.Stretch next = log.read(0, after, host.scheduler().after(Duration.ZERO));
    long snapshot = next.first().snapshot();
    for (byte[] slice : next.slices()) {
      doubts.follow(snapshot, SliceFormat.read(slice));
      followed = snapshot++;
    }
    return Timing.RETRY_PERIOD;
  }
}
