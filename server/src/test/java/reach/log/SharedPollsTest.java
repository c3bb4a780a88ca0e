package reach.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Slot;
import reach.runtime.Scheduler;
import reach.runtime.SystemScheduler;

class SharedPollsTest {
  private SharedPolls shared = new SharedPolls(new SystemScheduler());
  private final List<List<Integer>> polls = new ArrayList<>();
  private int groupsInAReply = 3;

  @Test
  void replicasThatAreLevelMakeOnePoll() {
    List.of(1, 0, 2).forEach(group -> read(group, 7));

    assertThat(polls).containsExactly(List.of(1, 0, 2));
  }

  @Test
  void aReplicaThatIsReadyWhileAnotherRestsJoinsItsPoll() {
    var restEnds = new CompletableFuture<Void>();
    var waits = new Semaphore(0);
    shared = new SharedPolls(new HeldPauses(restEnds, waits));
    Deadline rested = Deadline.after(Duration.ofHours(1));
    var reads = new ArrayList<CompletableFuture<Void>>();
    for (int group : List.of(2, 0)) {
      reads.add(
          CompletableFuture.runAsync(
              () -> read(group, 7, rested, List.of()), Thread::startVirtualThread));
      waits.acquireUninterruptibly();
    }
    assertThat(polls).isEmpty();

    restEnds.complete(null);
    reads.forEach(CompletableFuture::join);

    assertThat(polls).containsExactly(List.of(2, 0));
  }

  /// Counts each wait, and ends pauses only when told to.
  private record HeldPauses(CompletableFuture<Void> end, Semaphore waits) implements Scheduler {
    @Override
    public void pause(Duration duration) {
      boolean _ = await(end, duration);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
      waits.release();
      future.join();
      return true;
    }

    @Override
    public Clock clock() {
      return Clock.SYSTEM;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Executor pool(String name, int threads) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int cores() {
      return 1;
    }

    @Override
    public long randomLong() {
      return 0;
    }
  }

  @Test
  void aReplicaThatHasStoppedHoldsUpNoOtherAndIsKeptOneReply() {
    read(0, 7);
    read(1, 7);
    read(0, 8);
    read(2, 7);

    assertThat(polls).containsExactly(List.of(0, 1, 2), List.of(0, 1));
  }

  @Test
  void aRebuiltReplicaIsNotGivenTheReplyForTheOneBefore() {
    read(0, 7);
    read(1, 3);

    assertThat(polls).hasSize(2);
  }

  @Test
  void aGroupThatTheReplyLeavesOutPollsAlone() {
    groupsInAReply = 2;
    List.of(0, 1, 2).forEach(group -> read(group, 7));

    assertThat(polls).containsExactly(List.of(0, 1, 2), List.of(2));
  }

  @Test
  void aFailedPollIsRefusedOnceForEachOfItsGroups() {
    groupsInAReply = 0;
    assertThatThrownBy(() -> read(0, 7)).isInstanceOf(Refusal.class);
    groupsInAReply = 3;

    assertThatThrownBy(() -> read(1, 7)).isInstanceOf(Refusal.class);
    read(1, 7);
  }

  /// Checks that the group gets its own next slice.
  private void read(int group, long after) {
    read(group, after, Deadline.after(Duration.ZERO), List.of(0, 1, 2));
  }

  private void read(int group, long after, Deadline rested, List<Integer> level) {
    SliceReply reply =
        shared.next(
            group,
            new SharedPolls.Position(0, after),
            rested,
            () -> level,
            groups -> poll(groups, after));
    assertThat(reply.first().snapshot()).isEqualTo(after + 1);
    assertThat(reply.slices()).containsExactly(new byte[] {(byte) group});
  }

  private List<SliceReply> poll(List<Integer> groups, long after) {
    if (groupsInAReply == 0) {
      throw new Refusal(Reason.UNAVAILABLE, "no log node answers");
    }
    polls.add(groups);
    return groups.stream()
        .limit(groupsInAReply)
        .map(
            group ->
                new SliceReply(
                    new Slot(after + 1, 0), List.of(new byte[] {group.byteValue()}), false))
        .toList();
  }
}
