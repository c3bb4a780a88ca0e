package reach.catalog;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.runtime.Coalescer;
import reach.runtime.CommitDelay;
import reach.runtime.SystemScheduler;
import reach.runtime.Timing;

/// Commits the commands of all waiting callers at once.
///
/// Equal commands, such as reads, are applied once. That happens after each of their callers
/// arrived and before any returns, which is all that [Catalog#submit] promises.
public final class GroupCommit {
  /// With 120 ms, acknowledgements passed 300 ms at the p99.
  private static final Duration LONGEST_DELAY = Duration.ofMillis(70);

  private record Call(List<byte[]> commands, long blockBytes) {}

  private final BiFunction<List<byte[]>, Deadline, CommitResult> commit;
  private final Coalescer<Call, CommitResult> groups;
  private final CommitDelay delay = new CommitDelay(LONGEST_DELAY);

  /// @param spacing the least time between commits
  public GroupCommit(
      Supplier<Duration> spacing, BiFunction<List<byte[]>, Deadline, CommitResult> commit) {
    this.commit = commit;
    Coalescer.Pacing<Call> pacing =
        (sinceLast, _, waiting) ->
            sinceLast.compareTo(spacing.get()) < 0
                ? spacing.get().minus(sinceLast)
                : delay.remaining(
                    sinceLast, waiting.mapToLong(Call::blockBytes).summaryStatistics());
    groups =
        new Coalescer<>(
            new SystemScheduler(), "the catalog", Coalescer.Limits.SERIAL, pacing, this::commitAll);
  }

  public CommitResult submit(List<byte[]> commands, Deadline deadline) {
    return submit(commands, 0, deadline);
  }

  /// @param blockBytes the size of the blocks that they commit, which lets them [wait][CommitDelay]
  public CommitResult submit(List<byte[]> commands, long blockBytes, Deadline deadline) {
    // Checked here, so that one caller's mistake cannot fail the others.
    int bytes = CatalogProtocol.checkSizes(commands);
    delay.opened(blockBytes);
    try {
      return groups.get(new Call(commands, blockBytes), bytes, deadline);
    } finally {
      delay.closed(blockBytes);
    }
  }

  private List<CommitResult> commitAll(List<Call> calls) {
    List<List<byte[]>> callers = calls.stream().map(Call::commands).toList();
    var places = new HashMap<ByteBuffer, Integer>();
    var distinct = new ArrayList<byte[]>();
    for (List<byte[]> commands : callers) {
      for (byte[] command : commands) {
        if (places.putIfAbsent(ByteBuffer.wrap(command), distinct.size()) == null) {
          distinct.add(command);
        }
      }
    }
    CommitResult all = commit.apply(distinct, Deadline.after(Timing.ATTEMPT_TIMEOUT));
    var receipts = new ArrayList<CommitResult>();
    for (List<byte[]> commands : callers) {
      List<byte[]> results =
          commands.stream()
              .map(each -> all.results().get(requireNonNull(places.get(ByteBuffer.wrap(each)))))
              .toList();
      receipts.add(new CommitResult(results, all.nameLogLength()));
    }
    return receipts;
  }
}
