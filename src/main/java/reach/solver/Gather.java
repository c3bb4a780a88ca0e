package reach.solver;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Sharding;
import reach.plan.Shards;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Tally;
import reach.rpc.Refusals;

/// One query's rounds to every group at one snapshot. A round ends only with each group's reply to
/// exactly its request; a group is never left out. For one thread.
public final class Gather implements Shards {
  /// Reaches any replica of a group, and keeps trying until the deadline.
  @FunctionalInterface
  public interface Caller {
    CompletableFuture<byte[]> call(int group, byte[] message, Deadline deadline);
  }

  private static final int GROWTH_WINDOW = 6;

  private final Sharding sharding;
  private final Caller caller;
  private final long snapshot;
  private final Deadline deadline;
  private volatile int awaitedGroup;

  private int rounds;
  private long scannedPairs;
  private long replyBytes;

  public Gather(Sharding sharding, Caller caller, long snapshot, Deadline deadline) {
    this.sharding = sharding;
    this.caller = caller;
    this.snapshot = snapshot;
    this.deadline = deadline;
  }

  @Override
  public int groups() {
    return sharding.groups();
  }

  @Override
  public List<Reply> ask(List<Question> questions) {
    List<Reply> replies = new ArrayList<>();
    ask(questions, 0, groups(), replies::add);
    return replies;
  }

  /// Passes on each group's growth after a snapshot, from a few groups at a time, because it can be
  /// large. It starts at a random group, or all gateways would queue at the same few nodes.
  public void addGrowth(long since, Segments segments, Consumer<Tally> receiver) {
    ask(
        List.of(new Question.Growth(since, segments)),
        ThreadLocalRandom.current().nextInt(groups()),
        GROWTH_WINDOW,
        reply -> receiver.accept(reply.tallies().getFirst()));
  }

  /// The shards that the current round is waiting for. Safe to call from any thread.
  String awaited() {
    return sharding.describe(awaitedGroup);
  }

  /// One round that begins with group `first`, with at most `window` calls under way.
  private void ask(List<Question> questions, int first, int window, Consumer<Reply> receiver) {

    rounds++;
    byte[] request = new Request(snapshot, questions).toBytes();
    long digest = Request.digestOf(request);
    List<CompletableFuture<byte[]>> calls = new ArrayList<>();
    try {
      for (int turn = 0; turn < groups(); turn++) {
        for (int next = turn + calls.size(); next < groups() && calls.size() < window; next++) {
          ByteBuffer message =
              ByteBuffer.allocate(4 + request.length).order(ByteOrder.LITTLE_ENDIAN);
          int asked = (first + next) % groups();
          calls.add(caller.call(asked, message.putInt(asked).put(request).array(), deadline));
        }
        int group = (first + turn) % groups();
        awaitedGroup = group;
        receiver.accept(receive(group, calls.removeFirst(), digest));
      }
    } finally {
      calls.forEach(call -> call.cancel(false));
    }
  }

  private Reply receive(int group, CompletableFuture<byte[]> call, long digest) {
    try {
      byte[] bytes = Refusals.await(call);
      Reply reply = Reply.read(bytes);
      if (!reply.store().endsWith("/" + group)
          || reply.snapshot() != snapshot
          || reply.digest() != digest) {
        throw new Refusal(
            Reason.MISMATCH,
            "store %s answered at snapshot %d under another seed, threshold, cap or query than was asked at %d"
                .formatted(reply.store(), reply.snapshot(), snapshot));
      }
      scannedPairs += reply.scannedPairs();
      replyBytes += bytes.length;
      return reply;
    } catch (Refusal refusal) {
      if (refusal.reason() == Reason.SNAPSHOT_EXPIRED) {
        throw refusal;
      }
      throw new Refusal(
          refusal.reason().passedOn(),
          "no answer from " + sharding.describe(group) + ": " + refusal.detail());
    }
  }

  @Override
  public Usage usage() {
    return new Usage(rounds, scannedPairs, replyBytes);
  }
}
