package reach.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Slot;
import reach.runtime.SystemScheduler;

class SharedPollsTest {
  private final SharedPolls shared = new SharedPolls(new SystemScheduler());
  private final List<List<Integer>> polls = new ArrayList<>();
  private int groupsInAReply = 3;

  @Test
  void replicasThatAreLevelMakeOnePoll() {
    List.of(1, 0, 2).forEach(group -> read(group, 7));

    assertThat(polls).containsExactly(List.of(1, 0, 2));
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
    SliceReply reply =
        shared.next(group, after, () -> List.of(0, 1, 2), groups -> poll(groups, after));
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
