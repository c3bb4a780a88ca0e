package reach.catalog.ratis;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.IN_PROGRESS;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.NOT_LEADER;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.SNAPSHOT_INSTALLED;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.IOConsumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/// Gives a follower's Ratis its leaders' requests one at a time, and lets it acknowledge only
/// entries that are synced.
///
/// Ratis checks a request under its lock but appends outside it, so a deposed leader's entries
/// could land on its successor's. It also answers at once for an entry that it holds in memory.
///
/// No late or repeated request may take the follower back to earlier voters, as it would in Ratis.
final class AppendSerializer {
  /// Ends when every request so far has, well or badly.
  private CompletableFuture<?> earlier = CompletableFuture.completedFuture(null);

  private final Queue<CompletableFuture<?>> writing = new ArrayDeque<>();

  /// The notice of a checkpoint that is being fetched.
  private @Nullable InstallSnapshotRequestProto pending;

  private IOConsumer<InstallSnapshotRequestProto> onInstalled = IOConsumer.noop();

  /// @param action gets the notice that has ended a fetch, before Ratis gets any other request
  synchronized void onInstalled(IOConsumer<InstallSnapshotRequestProto> action) {
    onInstalled = action;
  }

  synchronized CompletableFuture<AppendEntriesReplyProto> append(
      RaftServer.Division follower, AppendEntriesRequestProto request) throws IOException {
    if (pending != null && request.getLeaderTerm() >= pending.getLeaderTerm()) {
      // Ratis takes no entry until a further notice ends the fetch. A new leader that has the whole
      // log sends none, nor does one whose notice came late. So the last is repeated in its name.
      // Any leader's checkpoint is committed.
      install(
          follower.getRaftServer(),
          pending.toBuilder()
              .setServerRequest(request.getServerRequest())
              .setLeaderTerm(request.getLeaderTerm())
              .build());
    }
    if (request.getEntriesCount() == 0) {
      return follower.getRaftServer().appendEntriesAsync(request);
    }
    var appended = appendKeepingVoters(follower, request);
    writing.removeIf(CompletableFuture::isDone);
    writing.add(appended);
    var inTurn = earlier.thenCompose(_ -> appended);
    earlier = inTurn.handle((_, _) -> true);
    return inTurn.thenApply(reply -> ifSynced(follower, reply));
  }

  /// Ratis forgets the voters of all entries after a request's, even if those entries stay in its
  /// log. So a request that it holds already is put to it as a heartbeat after the last entry.
  private static CompletableFuture<AppendEntriesReplyProto> appendKeepingVoters(
      RaftServer.Division follower, AppendEntriesRequestProto request) throws IOException {
    RaftServer server = follower.getRaftServer();
    TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
    if (follower.getRaftConf().getLogEntryIndex() <= last.getIndex()
        || !follower.getRaftLog().contains(last)) {
      return server.appendEntriesAsync(request);
    }
    return server
        .appendEntriesAsync(
            request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build())
        .thenApply(
            reply -> {
              var forEntries = reply.toBuilder().setIsHearbeat(false);
              if (reply.getResult() == SUCCESS) {
                forEntries.setMatchIndex(last.getIndex()).setNextIndex(last.getIndex() + 1);
              }
              return forEntries.build();
            });
  }

  /// Ratis drops its queued writes for a checkpoint and never ends their requests, so every later
  /// reply would wait for them for good. They fail here, and the leader sends again what is needed.
  synchronized InstallSnapshotReplyProto install(
      RaftServer server, InstallSnapshotRequestProto notice) throws IOException {
    // Ratis takes the voters from a notice of any age, even one that it refuses.
    var asked = notice.toBuilder().clearLastRaftConfigurationLogEntryProto();
    if (pending != null) {
      // Ratis refuses the notice of a new leader whose log begins earlier.
      asked.setNotification(pending.getNotification());
    }
    InstallSnapshotReplyProto reply = server.installSnapshot(asked.build());
    if (reply.getResult() == IN_PROGRESS && pending == null) {
      pending = notice;
    } else if (reply.getResult() != IN_PROGRESS && reply.getResult() != NOT_LEADER) {
      pending = null;
    }
    if (reply.getResult() == SNAPSHOT_INSTALLED) {
      var dropped = new IOException("the write was dropped for a checkpoint");
      writing.forEach(request -> request.completeExceptionally(dropped));
      onInstalled.accept(notice);
    }
    return reply;
  }

  /// A voter that was leader a moment ago may hold entries that it has not synced yet. Raft counts
  /// an entry only once it is durable, so the reply fails and the new leader asks again.
  private static AppendEntriesReplyProto ifSynced(
      RaftServer.Division follower, AppendEntriesReplyProto reply) {
    if (reply.getResult() == SUCCESS
        && reply.getMatchIndex() > follower.getRaftLog().getFlushIndex()) {
      throw new UncheckedIOException(
          new IOException("entry " + reply.getMatchIndex() + " is not synced yet"));
    }
    return reply;
  }
}
