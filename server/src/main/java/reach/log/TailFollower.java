package reach.log;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.BlockPage;
import reach.manifest.client.ManifestClient;
import reach.rpc.Refusals;
import reach.runtime.Deputies;
import reach.runtime.DeputyCalls;
import reach.runtime.Host;
import reach.runtime.LongPoll;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Keeps a log node's [TailCache] current by long polls. Deputies poll the catalog's leader, and
/// other log nodes poll deputies, if the cluster has any and until the node gives up on them.
final class TailFollower implements AutoCloseable {

  private final Host host;
  private final ManifestClient manifest;
  private final TailCache tail;

  private final DeputyCalls calls;
  private final Loop loop;

  /// Whether nothing has been answered since a poll of the deputies failed.
  private boolean failing;

  private @Nullable Member polledLeader;
  private Deadline nextLookUp;

  /// Until when this node can vouch that the log has nothing newer. Its own idle polls renew that.
  private volatile Deadline inTouch;

  private TailFollower(Host host, ManifestClient manifest, TailCache tail) {
    this.host = host;
    this.manifest = manifest;
    this.tail = tail;

    calls = new DeputyCalls(host.config(), host.hedger());
    nextLookUp = host.scheduler().after(Duration.ZERO);
    inTouch = nextLookUp;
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
    if (!tail.hold(poll.after(), poll.wanted(), deadline) && inTouch.passed()) {
      // An empty reply would keep idle log nodes from finding out until they have work.
      throw new Refusal(Reason.UNAVAILABLE, "it is out of touch with the catalog's leader");
    }
    return tail.from(poll.after()).toBytes();
  }

  private Duration follow() {
    Deputies deputies = host.deputies();
    // The more nodes poll the leader, the longer each rests between its polls.
    int pollers =
        deputies.all().isEmpty() ? manifest.layout().ring(Role.LOG).size() : deputies.all().size();
    Deadline next = host.scheduler().after(Timing.SPACING_PER_POLL.multipliedBy(pollers));
    long after = Math.max(tail.end(), manifest.newest().get() - BlockPage.MAX_BLOCKS / 2);
    Member self = host.config().self();
    BlockPage page = poll(after, deputies.all().contains(self) ? List.of() : deputies.of(self));
    inTouch = host.scheduler().after(LongPoll.HOLD.plus(Timing.QUICK_TIMEOUT));
    tail.extend(page);
    manifest.newest().raise(page.newest());
    return next.remaining();
  }

  private BlockPage poll(long after, List<Member> ownDeputies) {
    if (ownDeputies.isEmpty() || (calls.areGivenUp() && !nextLookUp.passed())) {
      return pollLeader(after);
    }
    if (!failing && !calls.areGivenUp()) {
      long begun = host.scheduler().clock().nanos();
      try {
        LongPoll poll = longPoll(BlockPage.DEPUTY_POLL_METHOD, Timing.RELAY_HEDGE_DELAY, after);
        return BlockPage.fromBytes(host.hedger().awaitPoll(ownDeputies, poll));
      } catch (Refusal _) {
        calls.waitedSince(BlockPage.DEPUTY_METHOD, begun);
        failing = true;
      }
    }
    // Unlike an idle poll, a look-up shows whether the deputies reach the leader. It goes to the
    // voters themselves once they have failed for long enough.
    nextLookUp = host.scheduler().after(Timing.IDLE_PERIOD);
    BlockPage page = manifest.page(after, host.scheduler().after(LongPoll.HOLD));
    failing = false;
    return page;
  }

  /// At a leader that is paused, silence looks like an idle log. So the poll moves as soon as a
  /// heartbeat names another, and to that one alone, since the hedger would prefer the old.
  private BlockPage pollLeader(long after) {
    while (true) {
      CompletableFuture<?> news = manifest.nextBulletin();
      ManifestClient.Route route = manifest.routeToLeader(BlockPage.POLL_METHOD);
      LongPoll poll = longPoll(route.method(), Timing.LEADER_HEDGE_DELAY, after);
      List<Member> voters = route.voters();
      Member leader = voters.getFirst();
      boolean isNew = polledLeader != null && !polledLeader.equals(leader);
      polledLeader = leader;
      var servers = voters.stream().limit(isNew ? 1 : voters.size()).map(Member::rpc).toList();
      CompletableFuture<byte[]> reply = host.hedger().poll(() -> servers, poll);
      try {
        while (!reply.isDone() && manifest.routeToLeader(BlockPage.POLL_METHOD).equals(route)) {
          host.scheduler().await(CompletableFuture.anyOf(reply, news), LongPoll.HOLD);
          news = manifest.nextBulletin();
        }
        if (reply.isDone()) {
          return BlockPage.fromBytes(Refusals.await(reply));
        }
      } finally {
        reply.cancel(false);
      }
    }
  }

  private LongPoll longPoll(String method, Duration delay, long after) {
    return new LongPoll(
        method,
        after,
        manifest.newest(),
        wanted -> Versioned.write(new BlockPage.Poll(after, wanted)),
        delay);
  }

  @Override
  public void close() {
    loop.stop();
  }
}
