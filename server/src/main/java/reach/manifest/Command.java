package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.ExpiryRule;
import reach.base.Reason;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// A record in the catalog's log. The names of these types and their fields are a stored format.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Command {
  /// Changes nothing, so the leader can answer it without an entry in the log. Logs hold these too.
  sealed interface Query extends Command {}

  /// Its outcome is a linearizable read, whose number is the fences' mark.
  record Read() implements Query {}

  /// The outcome's number is 1 if the log has or had the slot, and 0 if it never had it.
  record FindSlot(Slot slot) implements Query {}

  /// Numbers a block as the next snapshot, unless one of its requests is a replay or is refused, or
  /// one of its holders is draining. Then the whole block is rejected for good, and the outcome has
  /// a verdict for each request. Sent only once every holder has synced the block.
  ///
  /// @param requests absent in the logs of release 0.3.0
  /// @param viewVersion the view from before the block was written. It is rejected too if a drain
  ///   has ended since. Absent before 0.6.0.
  /// @param epoch from before the block was written. It is rejected too if a holder has booted
  ///   since, as that may have another disk, and no repair restores a block that is not committed.
  ///   Absent before 0.6.0.
  /// @param attempt random. If it is given, a rejection bars only this attempt, and the block is no
  ///   garbage, so a writer that has learned of the rejection may offer it again. Absent below
  ///   format level 9.
  record Commit(
      Block block,
      @Nullable List<ChangeRequest> requests,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long viewVersion,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long epoch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long attempt)
      implements Command {
    public Commit(Block block, @Nullable List<ChangeRequest> requests) {
      this(block, requests, null, null);
    }

    public Commit(
        Block block,
        @Nullable List<ChangeRequest> requests,
        @Nullable Long viewVersion,
        @Nullable Long epoch) {
      this(block, requests, viewVersion, epoch, null);
    }
  }

  /// The outcome has the verdict that the request would get now, if no other change were in its
  /// way, and the contents of the open load that it would end. Its number is the fences' mark.
  record Judge(ChangeRequest request) implements Query {}

  /// Asks what is next for requests that a commit refused as `OVERTAKEN`. The outcome has a verdict
  /// for each, as of [reach.manifest.machine.FenceTable#queue], and its number is the fences' mark
  /// from before.
  record Queue(List<Waiter> waiters) implements Command {}

  /// @param tookMillis from the request's arrival at its gateway until the refusal
  /// @param waitedMillis since the refusal
  record Waiter(ChangeRequest request, long tookMillis, long waitedMillis) {}

  /// Refuses every later copy of a keyed request, unless its key has a verdict already. The outcome
  /// has that verdict.
  record Refuse(IdempotencyKey key, Reason reason) implements Command {}

  /// The outcome's number is one more than the index of the first key that is remembered, or 0 if
  /// none is. From format level 10 on.
  record FindKey(List<IdempotencyKey> candidates) implements Query {}

  /// Bars the fenced changes of settings that are on their way, as a change of one would.
  record BarSettings() implements Command {}

  /// Keeps a figure beside a key whose request has succeeded, unless it has one, so that every copy
  /// of the request gets the same answer. The outcome's number is the figure that stands.
  record NoteFigure(IdempotencyKey key, long figure) implements Command {}

  /// Records that no disk holds pairs that were erased at or before a snapshot, unless a boot or a
  /// placement has changed since `epoch`.
  record MarkPurged(long epoch, long through) implements Command {}

  /// The outcome's number is the snapshot through which erasures are purged.
  record ReadPurged() implements Query {}

  /// The outcome's number is the snapshot of the newest erasure, or 0. From format level 8 on.
  record ReadLastErasure() implements Query {}

  /// Adds to the signs that a feed has left with a token's prefixes. From format level 8 on.
  record NoteFeed(String feed, List<String> prefixes, List<String> signs) implements Command {}

  /// The outcome has the signs that were left within these prefixes. Its number is 1 if others were
  /// left partly within them. From format level 8 on.
  record ReadFeed(String feed, List<String> prefixes) implements Query {}

  /// The outcome has the [Expiry], unless it has this fingerprint.
  record ReadExpiry(long known) implements Query {}

  /// Sets the cluster's date, if it still is `from`. Most voters' clocks showed `to` after the
  /// sender had seen `from`. A [jump][Expiry#isJump] is sent only for an operator or a restore.
  record SetDate(int from, int to) implements Command {}

  /// Gives the restore under way its backup's rules of expiry, and has them all swept.
  record RestoreExpiry(long origin, List<ExpiryRule> rules) implements Command {}

  /// The outcome's number is the pin period in seconds, or 0 if none has been set.
  record ReadPinPeriod() implements Query {}

  /// The outcome has the settings of digests. Its number is 1 if no household was ever erased.
  /// Release 0.7.0 always gives 0.
  record ReadDigests() implements Query {}

  /// Allows a length of digest, and sets its case. It is refused if stored households could get
  /// other fingerprints, unless the present case is `replacing`. So a late repeat undoes nothing.
  record SetDigestCase(
      DigestSettings.Length setting,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DigestCase replacing)
      implements Command {}

  /// Sets the form of a length of digest, as [SetDigestCase] sets its case. From format level 9 on.
  record SetDigestForm(
      int length,
      DigestForm form,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DigestForm replacing)
      implements Command {}

  /// Gives the restore under way its backup's settings of digests.
  record RestoreDigests(long origin, DigestSettings settings) implements Command {}

  /// Release 0.6.0 stored it; see [reach.manifest.legacy.CaseTable].
  ///
  /// @param adds whether digests are stored in these cases, which settles a new length or a
  ///   [GuessCase]. Otherwise it only read.
  record MatchCases(long bits, boolean adds) implements Command {}

  /// Release 0.6.0 stored it; see [reach.manifest.legacy.CaseTable].
  ///
  /// @param guesses whether a batch was about to settle this case, though none of its households
  ///   was stored. Otherwise it only read.
  record GuessCase(long bits, boolean guesses) implements Command {}

  /// Makes a snapshot with no new pairs, from which on the spec governs.
  record ActivateSpec(int number, SketchSpec spec) implements Command {}

  /// Moves the catalog's time on, if it still is `fromMillis`. The sender measured the step on its
  /// monotonic clock, starting after it saw `fromMillis`. This expires pins and bars old blocks.
  ///
  /// @param pinSeconds the sender's own pin period, which holds until one is set for the cluster
  record Tick(long fromMillis, long toMillis, int pinSeconds) implements Command {}

  /// Says which tokens have expired by the leader's wall clock, until the next one says otherwise.
  /// From format level 8 on.
  ///
  /// @param throughMillis the latest end that has passed, or 0
  record EndTokens(long throughMillis) implements Command {}

  /// Gives the commands that follow the time of the leader's wall clock, for the history of
  /// changes. From format level 9 on, as are the next three.
  record Stamp(long wallMillis) implements Command {}

  /// The outcome has a page of the history of changes.
  ///
  /// @param bearer the [Token#sha256] of the only token whose changes count; absent for all
  /// @param before the number of an entry
  /// @param owed tags of entries of batches that no page has listed, and that may have moved above
  ///   that one since. Absent below format level 10.
  record ReadHistory(
      @Nullable String bearer,
      long sinceMillis,
      String prefix,
      long before,
      int limit,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Long> owed)
      implements Query {
    public ReadHistory(
        @Nullable String bearer, long sinceMillis, String prefix, long before, int limit) {
      this(bearer, sinceMillis, prefix, before, limit, null);
    }
  }

  /// The outcome's number is the newest snapshot at that time. It is refused unless that can still
  /// be pinned.
  record FindSnapshot(long wallMillis) implements Query {}

  /// The outcome has the [Activity].
  record ReadActivity() implements Query {}

  /// Voids all that a node has claimed so far, and gives it a new boot number for later claims. A
  /// node that is not a member joins. A copy of a request that was granted only tells the node's
  /// current number.
  ///
  /// @param request absent in the logs of releases before 0.6.0
  /// @param householdLimit how many its heap has room for; absent there too, and unless it is a
  ///   shard node
  /// @param level the newest [FormatLevel] of its build; absent before 0.7.0
  record Boot(
      Member member,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BootRequest request,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long householdLimit,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer level)
      implements Command {
    public Boot(Member member, @Nullable BootRequest request, @Nullable Long householdLimit) {
      this(member, request, householdLimit, FormatLevel.NEWEST);
    }

    public Boot(Member member, @Nullable BootRequest request) {
      this(member, request, null);
    }
  }

  /// Tells a new request for a boot number from a copy of an earlier one.
  ///
  /// @param process drawn at random when the node starts
  /// @param count rises with each request of that process
  record BootRequest(long process, long count) {
    public boolean isCoveredBy(@Nullable BootRequest granted) {
      return granted != null && granted.process == process && granted.count >= count;
    }
  }

  /// Drops the blocks and spools through a snapshot, unless a boot or a placement has changed since
  /// `epoch`.
  record Truncate(long epoch, long through) implements Command {}

  /// Allows [Spool]s to be born at the outcome's time. No erasure counts as purged while a file of
  /// that age is left. From format level 9 on, as are the next two.
  record BeginSpool() implements Command {}

  /// Replaces the log's first blocks by a [Spool] for some groups, unless a node has booted since
  /// `epoch`, the view has changed in more than tokens, or the log no longer begins at `after`. The
  /// epoch itself may have risen, since blocks can get further holders all the while that a spool
  /// is written.
  record CommitSpool(
      long epoch, long viewVersion, long after, long through, List<Integer> groups, Block block)
      implements Command {}

  /// The outcome's number is the group's [floor][Spools#floor]. It has the spool with the group's
  /// first slice after a snapshot, if there is one.
  record FindSpool(int group, long after) implements Query {}

  /// Changes where groups live, unless a boot or a placement has changed since `epoch`.
  record Place(long epoch, List<Move> moves) implements Command {}

  /// Makes more log nodes keep blocks. From level 8 on it raises the epoch, so that a log node's
  /// audit shows whether it knew of these.
  record AddHolders(List<NewHolder> holders) implements Command {}

  /// Takes a draining node off the holders of the blocks through a snapshot, unless a boot, a
  /// placement or a holder has changed since `epoch`. It is sent from level 8 on.
  record ReleaseBlocks(long epoch, String node, long through) implements Command {}

  /// Drains a node. Release 0.3.0 stored it; [SetDraining] is sent instead.
  record Drain(String node) implements Command {}

  /// Drains a node, or lets it hold data again. It names the view that it was decided on, so that a
  /// late repeat cannot undo a later change.
  record SetDraining(long viewVersion, String node, boolean draining) implements Command {}

  /// Moves the cluster to a [FormatLevel], unless a node that it needs last booted on a build that
  /// lacks it. A repeat does nothing.
  record RaiseLevel(int level) implements Command {}

  /// Begins to give one node a vote, to take another's, or both, or takes back the step that is
  /// under way. It names the version of the [reach.cluster.VoterSet] that it was decided on.
  record ChangeVoters(long version, @Nullable String add, @Nullable String remove)
      implements Command {}

  /// Records that Raft has taken the step of that version of the set. A repeat does nothing.
  record StepVoters(long version) implements Command {}

  /// Records that three of the nodes in [View#toNotify] know of that version of the view. It does
  /// nothing if the view has changed since. From format level 9 on.
  record EndNotice(long viewVersion) implements Command {}

  /// Ends the membership of a drained node that has no vote. A repeat does nothing.
  ///
  /// @param viewVersion the view in which the sender saw another gateway run. With it, a name that
  ///   is no member's is kept from joining. Absent below format level 9.
  record Forget(String node, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long viewVersion)
      implements Command {
    public Forget(String node) {
      this(node, null);
    }
  }

  /// Adds a token, unless the view has changed since `viewVersion`. Without that test, a delayed
  /// repeat could bring back a token that has been revoked.
  record AddToken(long viewVersion, Token token) implements Command {}

  record RevokeToken(Token token) implements Command {}

  /// Sets sign-on, or turns it off, on the terms of [AddToken]. From format level 9 on, as is the
  /// next.
  record SetSignOn(long viewVersion, @Nullable SignOn signOn) implements Command {}

  /// Takes in what the issuer publishes, unless that has been noted anew since the sender saw
  /// `from`, before it asked the issuer. So a slow gateway brings back no withdrawn key.
  record NoteIssuer(String issuer, SignOn.Published from, SignOn.Published to) implements Command {}

  /// Gives a new catalog its history and its first spec. It does nothing if there is a history.
  ///
  /// @param spec absent in the oldest logs, where it is
  ///   [reach.manifest.machine.Timeline#FIRST_RELEASED_SPEC]
  /// @param level the first [FormatLevel]; absent before 0.7.0
  record Found(
      String history,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SketchSpec spec,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer level)
      implements Command {
    public Found(String history) {
      this(history, SketchSpec.DEFAULT, FormatLevel.NEWEST);
    }
  }

  /// Ends the present history at the newest snapshot, and begins this one with a [Skip]. A repeat
  /// does nothing.
  ///
  /// @param knownVoters the version of the [VoterSet] that the voters restarted under. If the log
  ///   has lost it, the log's set gets a later version, so that nodes go back to that.
  record Fork(String history, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long knownVoters)
      implements Command {
    public Fork(String history) {
      this(history, null);
    }
  }

  /// Takes the voters that Raft goes by, where the log lacks the changes that led to them. Sent
  /// before a [Found] or a [Fork], and only by nodes that have format level 8.
  record SeatVoters(VoterSet voters) implements Command {}

  /// Begins a rebuilt cluster with the nodes that were added, and places nothing on the founders
  /// that are `gone`. Sent before a [Found], after which it does nothing.
  record BeginWith(List<Member> added, List<String> gone) implements Command {}

  /// Begins to fill an empty cluster from a backup, or drops an unfinished restore of another
  /// backup for this one. It names the view that it was decided on, so that a late repeat cannot
  /// undo a later choice.
  ///
  /// @param snapshot the backup's
  record BeginRestore(
      long viewVersion, String backup, long snapshot, int specNumber, SketchSpec spec)
      implements Command {}

  /// Remembers a backup that is about to be finished. A catalog that has forgotten one of its
  /// backups has been rolled back.
  ///
  /// @param snapshot the backup's, or a negative key that `reach.backup.BackupNotes` makes
  record NoteBackup(long snapshot) implements Command {}

  /// The outcome's number is 1 if that backup is remembered, or else 0.
  record FindBackup(long snapshot) implements Query {}

  /// Remembers the folders and mounts that backups go to, so that any gateway can tell when one has
  /// gone.
  record NoteBackupFolders(List<String> noted, List<String> forgotten) implements Command {}

  /// The outcome's number is one more than the index of the first candidate that is remembered, or
  /// 0 if none is.
  record FindBackupFolder(List<String> candidates) implements Query {}

  /// The outcome has the [BackupPlaces]. From format level 9 on, as are the next three.
  record ReadBackupPlaces() implements Query {}

  /// Has erasures written to a place, in which a backup has just been finished.
  record NoteBackupPlace(BackupPlaces.Place place) implements Command {}

  /// Records how far the place of that run of a backup has the erasures.
  record NoteErasuresSaved(long run, BackupPlaces.Saved saved) implements Command {}

  /// Has no more erasures written to a place, unless it has had a backup since that run.
  record ForgetBackupPlace(long run) implements Command {}

  /// Notes that all the pairs of one of the backup's groups are committed.
  record AdvanceRestore(long origin, int group) implements Command {}

  /// Opens a restored cluster to requests. No earlier snapshot can be pinned, as each lacks pairs.
  ///
  /// @param pinSeconds the backup's pin period, which holds unless this cluster's has been set
  record FinishRestore(
      long origin, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer pinSeconds)
      implements Command {
    public FinishRestore(long origin) {
      this(origin, null);
    }
  }

  /// The outcome's number is 1 if the cluster had this name before it accepted a loss, or else 0.
  record FindAncestor(String cluster) implements Query {}

  /// Records that the catalog has gone on without some commits of an era, within one history, and
  /// makes a [Skip]. A repeat does nothing.
  record RecordLoss(long era) implements Command {}

  /// Begins a [Regrouping], unless the cluster has that many groups or is on its way to them. It
  /// names the view that it was decided on. From format level 9 on, as are the next four.
  record BeginRegrouping(long viewVersion, int groups) implements Command {}

  /// Gives the regrouping to a set its base, in a snapshot with no new pairs.
  record BuildGroups(int serial) implements Command {}

  /// Has queries go to the set that was built, unless a boot or a placement has changed since
  /// `epoch`.
  record SwitchGroups(long epoch, int serial) implements Command {}

  /// Drops a set that is being built. It is refused if that set serves already.
  ///
  /// @param failure why the cluster gives up; absent if an operator does
  record CancelRegrouping(
      int serial, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String failure)
      implements Command {
    public static CancelRegrouping afterALoss(int serial) {
      return new CancelRegrouping(serial, "the catalog lost commits");
    }
  }

  /// Drops a set that is [unused][GroupSets#unused].
  record DropGroups(int serial) implements Command {}

  /// Makes a set the only one, since the serving set has lost a group: either the oldest that is
  /// served, or that of an [interrupted][Regrouping#isInterrupted] regrouping. It is refused if a
  /// boot or a placement has changed since `epoch`. From format level 10 on.
  record AdoptGroups(long epoch, int serial) implements Command {}

  /// A group's next placement.
  record Move(int group, Placement placement) {}

  /// A further log node for the block of a snapshot.
  record NewHolder(long snapshot, String node) {}
}
