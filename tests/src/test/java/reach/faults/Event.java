package reach.faults;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One line of a history. Times are microseconds since its start, all on one monotonic clock.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Start.class),
  @JsonSubTypes.Type(Event.Call.class),
  @JsonSubTypes.Type(Event.TokenCall.class),
  @JsonSubTypes.Type(Event.Intent.class),
  @JsonSubTypes.Type(Event.ChangeCall.class),
  @JsonSubTypes.Type(Event.ChangeRead.class),
  @JsonSubTypes.Type(Event.Described.class),
  @JsonSubTypes.Type(Event.DetailsRead.class),
  @JsonSubTypes.Type(Event.Backup.class),
  @JsonSubTypes.Type(Event.Restored.class),
  @JsonSubTypes.Type(Event.RestoredOlder.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Upgrade.class),
  @JsonSubTypes.Type(Event.Roll.class),
  @JsonSubTypes.Type(Event.Solvers.class),
  @JsonSubTypes.Type(Event.Aged.class),
  @JsonSubTypes.Type(Event.Undone.class),
  @JsonSubTypes.Type(Event.Committed.class),
  @JsonSubTypes.Type(Event.Listed.class),
  @JsonSubTypes.Type(Event.Stuck.class),
  @JsonSubTypes.Type(Event.End.class)
})
sealed interface Event {
  /// @param time the wall-clock time at which the history's clock read zero
  record Start(int version, String time, Dataset dataset) implements Event {}

  /// @param batch the batch that was sent or probed, or -1
  record Call(
      Kind kind,
      String url,
      long start,
      long end,
      int batch,
      @Nullable Question question,
      Reply reply)
      implements Event {

    long snapshot() {
      return reply.body().snapshot();
    }

    long waitMicros() {
      return end - start;
    }
  }

  /// @param name the token's name; its secret is not recorded
  record TokenCall(Step step, String name, String url, long start, long end, int status)
      implements Event {}

  /// A producer is about to make this change.
  record Intent(Change change) implements Event {}

  /// One attempt at one of a change's requests.
  ///
  /// @param key names the request, whether or not it was sent as the `Idempotency-Key`
  /// @param replayed whether the reply had `Idempotent-Replayed: true`
  /// @param answer the body of a successful reply
  record ChangeCall(
      int change, String key, Purpose purpose, boolean replayed, String answer, Call call)
      implements Event {}

  /// A question about the data that changes.
  record ChangeRead(Call call) implements Event {}

  /// An edition of a [DetailWorkload] was acknowledged.
  record Described(int edition, long snapshot, long end) implements Event {}

  /// The answer to a search for a word among its segments.
  ///
  /// @param found how many had each name and price
  record DetailsRead(
      long start, @Nullable Long pinned, String word, long snapshot, Map<String, Long> found)
      implements Event {}

  /// One run of `reach backup`. Its reply has the snapshot, or 503 if it failed, or silence if it
  /// was killed.
  record Backup(Call call) implements Event {}

  /// A backup was restored into a new cluster, from a place where it was the newest.
  ///
  /// @param faults how that differed from the old cluster at the backup's snapshot
  /// @param unerased how many of the changing data's households it kept when all were sent again,
  ///   or null if it did not get so far
  record Restored(long snapshot, List<String> faults, @Nullable Long unerased) implements Event {}

  /// A backup was restored from a place that has later ones, up to the snapshot `newest`.
  ///
  /// @param audit the reach of each of the changing data's [Questions#audit], or -1 where it was
  ///   refused for a segment without pairs
  /// @param unerased as in [Restored]
  record RestoredOlder(long snapshot, long newest, List<Long> audit, long unerased)
      implements Event {}

  /// Lasts from the injection until the cluster is whole again.
  ///
  /// @param unnoticeable whether it is one node dead or paused, which clients must not notice
  /// @param urls the gateways on the nodes that it hit
  record Fault(String name, long start, long end, boolean unnoticeable, List<String> urls)
      implements Event {

    boolean overlaps(Call call) {
      return call.start() <= end && call.end() >= start;
    }
  }

  /// By this time the older build had stopped on every node, and the newer one had not started.
  record Upgrade(long time) implements Event {}

  /// Between these times nodes ran two builds, with different solvers.
  record Roll(long start, long end) implements Event {}

  /// The solver version of each gateway from this time on, less one that a [Roll] is restarting.
  record Solvers(long time, Map<String, Integer> byUrl) implements Event {}

  /// An [ExpiryWorkload] lived through this many days.
  ///
  /// @param faults where the cluster differed from the model
  record Aged(int days, List<String> faults) implements Event {}

  /// A [RevertWorkload] has ended.
  ///
  /// @param faults where the cluster differed from its sets
  record Undone(int reverts, int refreshes, List<String> faults) implements Event {}

  /// A change that the cluster's history must list was acknowledged.
  record Committed(String action, long snapshot) implements Event {}

  /// What a [HistoryAudit] read before and after the run.
  record Listed(HistoryAudit.@Nullable State before, HistoryAudit.State after) implements Event {}

  /// A node stopped by itself, or the cluster made no progress although every fault was healed.
  record Stuck(String detail) implements Event {}

  /// The closing audit finished on this snapshot.
  record End(long snapshot) implements Event {}

  enum Step {
    ISSUE,
    USE,
    REVOKE
  }

  /// What a request does for its change.
  enum Purpose {
    /// It makes the change visible.
    COMMIT(200),
    /// It opens, fills or abandons a load, and so must change no answer.
    STAGE(200),
    /// It has an acknowledged request's key, and another body.
    REUSED_KEY(422),
    /// It has removals and no key.
    NO_KEY(400),
    /// It is a new batch for a load that was committed.
    CLOSED_LOAD(409);

    final int status;

    Purpose(int status) {
      this.status = status;
    }
  }

  enum Kind {
    /// A batch.
    SEND,
    /// A batch whose sender hangs up after a few milliseconds, to leave its fate open.
    HANG_UP,
    /// `GET /v1/snapshot`.
    WATCH,
    /// An exact count of one batch's marker segment.
    PROBE,
    /// A planner's plan or count.
    ASK,
    /// A plan or count whose `timeout_ms` is [Http#HASTE], so it may be refused at any time.
    HASTY,
    /// A search, recorded as a plan whose `k` is the limit and whose candidates are the prefix.
    SEARCH,
    /// A request of a [Change].
    CHANGE,
    /// A plan or count over the data that changes.
    COMPARE,
    /// An exact count in the closing audit.
    AUDIT
  }
}
