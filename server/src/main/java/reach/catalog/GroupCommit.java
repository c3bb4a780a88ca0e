package reach.catalog;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiFunction;
import reach.base.Deadline;
import reach.runtime.Coalescer;
import reach.runtime.SystemScheduler;
import reach.runtime.Timing;

/// Commits the commands of all waiting callers at once.
///
/// Equal commands, such as reads, are applied once. That happens after each of their callers
/// arrived and before any returns, which is all that [Catalog#submit] promises.
public final class GroupCommit {

  private final BiFunction<List<byte[]>, Deadline, CommitResult> commit;
  private final Coalescer<List<byte[]>, CommitResult> groups;

  /// @param spacing the least time between commits
  public GroupCommit(Duration spacing, BiFunction<List<byte[]>, Deadline, CommitResult> commit) {
    this.commit = commit;
    groups = new Coalescer<>(new SystemScheduler(), "the catalog", spacing, this::commitAll);
  }

  public CommitResult submit(List<byte[]> commands, Deadline deadline) {
    // Checked here, so that one caller's mistake cannot fail the others.
    return groups.get(commands, CatalogProtocol.checkSizes(commands), deadline);
  }

  private List<CommitResult> commitAll(List<List<byte[]>> callers) {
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
