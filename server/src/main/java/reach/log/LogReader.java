package reach.log;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.cluster.Section;
import reach.manifest.Slot;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.LongPoll;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// A shard node's way into the log. It asks each group's home log node, or the next near one if
/// that is far, or one of two others. Those are the next two of the ring, and move on along it with
/// each poll that fails.
///
/// A poll is given up after a fixed time, however much of its reply has come. So each one that
/// fails makes the group's next replies smaller, down to parts of one slice, and each quick one
/// lets them grow again. A slow link then costs time, and never all progress.
public final class LogReader {
  static final String METHOD = "log.follow";

  private static final int CANDIDATES = 3;
  private static final Duration HEDGE_DELAY = Duration.ofMillis(300);
  private static final int LEAST_BYTES = 32 << 10;
  private static final byte[] NOTHING = {};

  /// @param groups of one band. The reply may leave out any but the first.
  /// @param wanted the newest snapshot that the caller knows to exist
  /// @param skip how much of the first slice the caller has
  /// @param limit the most bytes of slices to send for each group
  record Request(List<Integer> groups, long after, long wanted, int skip, int limit) {}

  /// Slices whose slots follow each other with no break, from `first` on.
  public record Stretch(Slot first, List<byte[]> slices) {
    /// The snapshot of the last slice, if there is one.
    public long last() {
      return first.snapshot() + slices.size() - 1;
    }
  }

  /// Where a group's reading stands.
  ///
  /// @param begun the start of the slice that follows `after`
  @SuppressWarnings("ArrayRecordComponent")
  private record Cursor(long after, byte[] begun, int limit) {
    /// A group whose polls have lately failed, or been cut, makes its own.
    boolean canShare() {
      return begun.length == 0 && limit >= SliceServer.BAND_BYTES;
    }
  }

  private final Host host;
  private final ManifestClient manifest;
  private final Bands founding;

  private final SharedPolls polls;
  private final Map<Integer, Cursor> cursors = new ConcurrentHashMap<>();

  /// By group, how far along the ring its stand-ins for the home have moved.
  private final Map<Integer, Integer> moved = new ConcurrentHashMap<>();

  public LogReader(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    founding = Bands.of(host.config());

    polls = new SharedPolls(host.scheduler());
  }

  /// A group's slices for the next snapshots after `after`: a few megabytes, as soon as there are
  /// any. It gives none after [LongPoll#HOLD], or if only a part of one has come.
  ///
  /// @param rested no poll is begun for it before this
  public Stretch read(int group, long after, Deadline rested) {
    Cursor last = cursors.getOrDefault(group, new Cursor(after, NOTHING, Integer.MAX_VALUE));
    byte[] begun = last.after == after ? last.begun : NOTHING;
    Deadline quick =
        host.scheduler().after(Timing.MAX_HEDGE_DELAY.dividedBy(2).plus(rested.remaining()));
    SliceReply reply;
    try {
      reply = next(group, new Cursor(after, begun, last.limit), rested);
    } catch (Refusal refusal) {
      int smaller = Math.max(LEAST_BYTES, Math.min(last.limit, SliceServer.BAND_BYTES) / 4);
      cursors.put(group, new Cursor(after, begun, smaller));
      throw refusal;
    }
    var slices = new ArrayList<>(reply.slices());
    if (!slices.isEmpty()) {
      slices.set(0, joined(begun, slices.getFirst()));
      begun = reply.cut() ? slices.removeLast() : NOTHING;
    }
    boolean grows = reply.slices().isEmpty() || !quick.passed();
    int limit = grows ? (int) Math.min(Integer.MAX_VALUE, 2L * last.limit) : last.limit;
    var stretch = new Stretch(reply.first(), slices);
    cursors.put(group, new Cursor(slices.isEmpty() ? after : stretch.last(), begun, limit));
    return stretch;
  }

  private SliceReply next(int group, Cursor from, Deadline rested) {
    if (!from.canShare()) {
      host.scheduler().pause(rested.remaining());
      return poll(List.of(group), from).getFirst();
    }
    Bands bands = founding.forSetOf(group, manifest.layout());
    int first = group - bands.placeOf(group);
    var band = new Section(first, first + bands.width());
    return polls.next(
        group,
        new SharedPolls.Position(first, from.after),
        rested,
        () -> levelAt(band, from.after),
        groups -> poll(groups, from));
  }

  /// The groups of a band that can share a poll.
  private List<Integer> levelAt(Section band, long after) {
    var level = new ArrayList<Integer>();
    for (int other = band.first(); other < band.end(); other++) {
      Cursor its = cursors.get(other);
      if (its != null && its.after == after && its.canShare()) {
        level.add(other);
      }
    }
    return level;
  }

  private List<SliceReply> poll(List<Integer> groups, Cursor from) {
    List<Member> servers = serversOf(groups.getFirst());
    // On a slow link, a hedge only sends the same bytes over it again.
    Duration delay = from.limit < SliceServer.BAND_BYTES ? Timing.MAX_HEDGE_DELAY : HEDGE_DELAY;
    var poll =
        new LongPoll(
            METHOD,
            from.after,
            manifest.newest(),
            wanted ->
                Versioned.write(
                    new Request(groups, from.after, wanted, from.begun.length, from.limit)),
            delay);
    try {
      return SliceReply.fromBytes(host.hedger().awaitPoll(servers, poll));
    } catch (Refusal refusal) {
      servers.forEach(server -> host.hedger().pingRarely(server.rpc()));
      groups.forEach(group -> moved.merge(group, CANDIDATES - 1, Integer::sum));
      throw refusal;
    }
  }

  /// The leader's word on silent nodes is not enough: it may reach them, or come through them. Nor
  /// are pings: a node that answers them may be unable to learn of new blocks.
  private List<Member> serversOf(int group) {
    Bands bands = founding.forSetOf(group, manifest.layout());
    var ring =
        new ArrayList<>(manifest.layout().ringFrom(Role.LOG, bands.bandOf(group), bands.count()));
    if (ring.size() > CANDIDATES) {
      Collections.rotate(ring.subList(1, ring.size()), -moved.getOrDefault(group, 0));
    }
    List<Member> unreachable = ring.stream().filter(host.hedger()::isUnreachable).toList();
    unreachable.forEach(server -> host.hedger().pingRarely(server.rpc()));
    return firstFew(
        manifest.silentLast(host.hedger().nearFirst(ring)).stream()
            .sorted(Comparator.comparing(unreachable::contains))
            .toList());
  }

  /// They are not all deputies, which never learn of new blocks while they are cut off from the
  /// voters.
  private List<Member> firstFew(List<Member> ranked) {
    var few = new ArrayList<>(ranked.subList(0, Math.min(CANDIDATES, ranked.size())));
    List<Member> deputies = host.deputies().all();
    if (deputies.containsAll(few)) {
      ranked.stream().filter(server -> !deputies.contains(server)).findFirst().ifPresent(few::add);
    }
    return few;
  }

  private static byte[] joined(byte[] start, byte[] rest) {
    return start.length == 0
        ? rest
        : ByteBuffer.allocate(start.length + rest.length).put(start).put(rest).array();
  }
}
