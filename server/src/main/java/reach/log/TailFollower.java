package reach.log;

import java.time.Duration;
import java.util.List;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.BlockPage;
import reach.manifest.ManifestClient;
import reach.runtime.Deputies;
import reach.runtime.Host;
import reach.runtime.LongPoll;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Keeps a log node's [TailCache] current by long polls. Deputies poll the catalog's leader, and
/// other log nodes poll deputies, if the cluster has any.
final class TailFollower implements AutoCloseable {

  private final Host host;
  private final ManifestClient manifest;
  private final TailCache tail;
  private final Deputies deputies;
  private final List<Member> ownDeputies;
  private final Loop loop;

  private TailFollower(Host host, ManifestClient manifest, TailCache tail) {
    this.host = host;
    this.manifest = manifest;
    this.tail = tail;
    deputies = new Deputies(host.config());
    Member self = host.config().self();
    ownDeputies = deputies.all().contains(self) ? List.of() : deputies.of(self);
    loop = Loop.onEveryNode(host, "log-tail");
  }

  static TailFollower start(Host host, ManifestClient manifest, TailCache tail) {
    var follower = new TailFollower(host, manifest, tail);
    host.transport().serve(BlockPage.DEPUTY_POLL_METHOD, follower::answer);
    follower.loop.start(follower::follow);
    return follower;
  }

  private byte[] answer(byte[] request, Deadline deadline) {
    var poll = Versioned.read(request, BlockPage.Poll.class);
    tail.hold(poll.after(), poll.wanted(), deadline);
    return tail.from(poll.after()).toBytes();
  }

  private Duration follow() {
    // The more nodes poll the leader, the longer each rests between its polls.
    int pollers =
        deputies.all().isEmpty() ? manifest.layout().ring(Role.LOG).size() : deputies.all().size();
    Deadline next = host.scheduler().after(Timing.SPACING_PER_POLL.multipliedBy(pollers));
    long after = Math.max(tail.end(), manifest.newest().get() - BlockPage.MAX_BLOCKS / 2);
    BlockPage page = poll(after);
    tail.extend(page);
    manifest.newest().raise(page.newest());
    return next.remaining();
  }

  private BlockPage poll(long after) {
    if (!ownDeputies.isEmpty()) {
      try {
        return poll(ownDeputies, BlockPage.DEPUTY_POLL_METHOD, Timing.RELAY_HEDGE_DELAY, after);
      } catch (Refusal _) {
        // A look-up goes to the voters themselves once the deputies have failed for long enough.
        return manifest.page(after, host.scheduler().after(LongPoll.HOLD));
      }
    }
    return poll(manifest.leaderFirst(), BlockPage.POLL_METHOD, Timing.LEADER_HEDGE_DELAY, after);
  }

  private BlockPage poll(List<Member> servers, String method, Duration delay, long after) {
    var poll =
        new LongPoll(
            method,
            after,
            manifest.newest(),
            wanted -> Versioned.write(new BlockPage.Poll(after, wanted)),
            delay);
    return BlockPage.fromBytes(host.hedger().awaitPoll(servers, poll));
  }

  @Override
  public void close() {
    loop.stop();
  }
}
