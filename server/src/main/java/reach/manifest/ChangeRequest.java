package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.ExpiryRule;
import reach.api.Fence;
import reach.api.IdLimits;
import reach.base.DigestCases;

/// What the catalog must know of one request in a block, since it never reads the block itself. The
/// names of these types and their fields are a stored format.
///
/// @param effect absent if the request changes only pairs
/// @param kinds what it does that another change could undo. Absent before release 0.6.0.
/// @param noAddsSince a mark of the [reach.manifest.machine.FenceTable]. The request is `STALE` if
///   pairs were added since.
/// @param waitedAt a mark at which its gateway had it already, since it was waiting for a
///   [reach.manifest.machine.Turn]
/// @param digests what release 0.6.0 stored in place of `digestUse`
/// @param digestUse absent if none of its households is a digest or UUID
/// @param expiry absent if the rules of expiry have no bearing on it
/// @param bearer the [Token#sha256] of an issued token that sent it, which must not be revoked by
///   its commit, or a digest that stands for its subject. Absent below format level 8.
/// @param summary for the history. Absent where the effect says it all. It is not sent to a catalog
///   below format level 9.
/// @param subject absent unless it was sent with a JWT
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChangeRequest(
    @Nullable IdempotencyKey key,
    @Nullable Effect effect,
    @Nullable List<Kind> kinds,
    @Nullable Fence fence,
    @Nullable Long noAddsSince,
    @Nullable Long waitedAt,
    @Nullable Digests digests,
    @Nullable DigestUse digestUse,
    Expiry.@Nullable Terms expiry,
    @Nullable String bearer,
    @Nullable ChangeSummary summary,
    @Nullable Subject subject) {
  /// A request with no key that changes only pairs.
  public static final ChangeRequest PLAIN = new ChangeRequest(null, null);

  /// A request that no fence bars, and that bars no other.
  public ChangeRequest(@Nullable IdempotencyKey key, @Nullable Effect effect) {
    this(key, effect, null, null, null);
  }

  public ChangeRequest(
      @Nullable IdempotencyKey key,
      @Nullable Effect effect,
      @Nullable List<Kind> kinds,
      @Nullable Fence fence,
      @Nullable Long noAddsSince) {
    this(key, effect, kinds, fence, noAddsSince, null, null, null, null, null, null, null);
  }

  /// The cases of a change's digests and UUIDs, for the [reach.manifest.legacy.CaseTable].
  ///
  /// @param checked of those that must be in the cluster's case
  /// @param added of those that it adds, which settle the case of a new length
  public record Digests(DigestCases checked, DigestCases added) {
    public static final Digests NONE = new Digests(DigestCases.NONE, DigestCases.NONE);
  }

  /// A way to change the cluster whose order matters.
  public enum Kind {
    ADDS,
    REMOVES,
    /// Changes the spec, a token, a drain, the case of digests, a rule of expiry, the pin period or
    /// segments' details.
    SETS;

    public Kind undoes() {
      return switch (this) {
        case ADDS -> REMOVES;
        case REMOVES -> ADDS;
        case SETS -> SETS;
      };
    }
  }

  public ChangeRequest unlessAddedSince(long mark) {
    return new ChangeRequest(
        key, effect, kinds, fence, mark, waitedAt, digests, digestUse, expiry, bearer, summary,
        subject);
  }

  public ChangeRequest under(IdempotencyKey its) {
    return new ChangeRequest(
        its,
        effect,
        kinds,
        fence,
        noAddsSince,
        waitedAt,
        digests,
        digestUse,
        expiry,
        bearer,
        summary,
        subject);
  }

  public ChangeRequest behind(@Nullable Fence renewed) {
    return new ChangeRequest(
        key,
        effect,
        kinds,
        renewed,
        noAddsSince,
        waitedAt,
        digests,
        digestUse,
        expiry,
        bearer,
        summary,
        subject);
  }

  public ChangeRequest sentWith(@Nullable String token) {
    return sentWith(token, null);
  }

  public ChangeRequest sentWith(@Nullable String token, @Nullable Subject its) {
    return new ChangeRequest(
        key,
        effect,
        kinds,
        fence,
        noAddsSince,
        waitedAt,
        digests,
        digestUse,
        expiry,
        token,
        summary,
        its);
  }

  public ChangeRequest summedUpAs(@Nullable ChangeSummary its) {
    return new ChangeRequest(
        key,
        effect,
        kinds,
        fence,
        noAddsSince,
        waitedAt,
        digests,
        digestUse,
        expiry,
        bearer,
        its,
        subject);
  }

  public ChangeRequest waitingSince(long mark) {
    return new ChangeRequest(
        key,
        effect,
        kinds,
        fence,
        noAddsSince,
        mark,
        digests,
        digestUse,
        expiry,
        bearer,
        summary,
        subject);
  }

  /// With these terms. A load does not count the rows that they drop.
  public ChangeRequest on(Expiry.Terms terms) {
    Integer expired = terms.expired();
    Effect net =
        expired != null && effect instanceof Stage(long load, LoadContents batch)
            ? new Stage(load, batch.without(expired))
            : effect;
    return new ChangeRequest(
        key,
        net,
        kinds,
        fence,
        noAddsSince,
        waitedAt,
        digests,
        digestUse,
        terms,
        bearer,
        summary,
        subject);
  }

  public ChangeRequest with(DigestUse use) {
    return use.hasNone()
        ? this
        : new ChangeRequest(
            key,
            effect,
            kinds,
            fence,
            noAddsSince,
            waitedAt,
            digests,
            use,
            expiry,
            bearer,
            summary,
            subject);
  }

  /// What a request changes in the manifest.
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  public sealed interface Effect {}

  /// Opens a load, whose number is the block's snapshot.
  ///
  /// @param prefix of all its segments, if its commit is to empty the others that have it
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record OpenLoad(@Nullable String prefix) implements Effect {
    /// Its prefix is longer than any ID, or than a client's. It marks a load that is of no use once
    /// the snapshots before it have expired.
    public static final OpenLoad OF_REVERT = new OpenLoad("-".repeat(IdLimits.BYTES + 1));

    public OpenLoad() {
      this(null);
    }
  }

  /// Adds a batch to an open load.
  public record Stage(long load, LoadContents batch) implements Effect {}

  /// Ends an open load.
  ///
  /// @param figure is kept beside the request's key, as by [Command.NoteFigure]
  /// @param segments how many the load had when its commit was judged. A batch whose rows have all
  ///   expired changes nothing else. Absent below format level 8.
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record CloseLoad(long load, Fate fate, @Nullable Long figure, @Nullable Integer segments)
      implements Effect {
    public CloseLoad(long load, Fate fate) {
      this(load, fate, null, null);
    }
  }

  /// Erases households, whose pairs must then be purged.
  public record Erase() implements Effect {}

  /// Changes segments' details.
  ///
  /// @param knownSegments how many segments had a number. The request passed over any others, and
  ///   the answer to each of its copies must say so.
  public record Describe(int knownSegments) implements Effect {}

  /// Adds a part of a backup, for the [Restore] with this origin.
  public record Restored(long origin) implements Effect {}

  /// Sets or ends a rule of expiry.
  public record SetRule(ExpiryRule rule) implements Effect {}

  /// Takes a sweep on to a later segment, or to its end.
  ///
  /// @param waiting the first segment that this step passed, as the disks had no room for it
  /// @param position the sweep's from now on
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Swept(
      Expiry.Sweep sweep, int next, @Nullable Integer waiting, @Nullable Long position)
      implements Effect {
    public Swept(Expiry.Sweep sweep, int next) {
      this(sweep, next, null, null);
    }
  }

  /// Sets how long a snapshot can be pinned, in place of what the nodes were configured with.
  public record SetPinPeriod(int seconds) implements Effect {}

  /// How a load ends.
  public enum Fate {
    COMMITTED,
    ABANDONED,
    /// Abandoned by the cluster, because it has had no batch for too long.
    EXPIRED
  }

  /// Whether it is a batch that adds pairs, at once or to a load. A revert's page, which has no
  /// count of distinct pairs, holds only households that the shards still know.
  public boolean bringsHouseholds() {
    return effect == null
        ? kinds != null && kinds.contains(Kind.ADDS)
        : effect instanceof Stage stage && stage.batch.distinct() != null;
  }

  /// A part of a backup that has details.
  public static ChangeRequest restoringDetails(long origin) {
    return new ChangeRequest(null, new Restored(origin), List.of(Kind.SETS), null, null);
  }

  public boolean changesDetails() {
    return effect instanceof Describe
        || (effect instanceof Restored(long origin) && equals(restoringDetails(origin)));
  }

  /// Whether no other request may share this one's block. An opening takes the block's number, and
  /// an ending must come clearly before or after each batch of its load, as a rule or a sweep must
  /// of any batch. Details get a snapshot in which no pair changes, as a spec does, so that solvers
  /// notice them in the stream.
  public boolean needsOwnBlock() {
    return effect instanceof OpenLoad
        || effect instanceof CloseLoad
        || effect instanceof SetRule
        || effect instanceof Swept
        || changesDetails();
  }
}
