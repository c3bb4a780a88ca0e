package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.wire.FormatLevel;

/// The slowly changing part of the manifest, which every node caches. It leaves out the founders,
/// which every node has in its configuration.
///
/// @param version grows with every change
/// @param joined the members added since the cluster was made
/// @param draining the members that are to hold no data
/// @param placements by group, set after set
/// @param restore absent unless the cluster was filled from a backup
/// @param lostEras those of the catalog's eras of which it is known to have lost commits
/// @param undrainedIn the last version that ended a drain, or reached format level 9
/// @param raisedTo see [#level]; absent at the first
/// @param voters absent while they are the founders
/// @param forgotten the nodes that are members no longer, or may never be
/// @param sets absent until the first regrouping
/// @param signOn absent while it is off
/// @param onlyTokensSince a version since which nothing but tokens has changed. Absent unless they
///   were the last change, and below format level 9.
/// @param toNotify no mark counts until three of these nodes know of this view; see
///   [reach.manifest.machine.Notices]. Absent unless the members have just changed.
public record View(
    long version,
    List<Member> joined,
    List<String> draining,
    List<Placement> placements,
    List<Token> tokens,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Restore restore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> lostEras,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long undrainedIn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer raisedTo,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable VoterSet voters,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> forgotten,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupSets sets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SignOn signOn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long onlyTokensSince,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> toNotify) {

  /// For a cluster in which no drain has ended.
  public View(
      long version,
      List<Member> joined,
      List<String> draining,
      List<Placement> placements,
      List<Token> tokens,
      @Nullable Restore restore,
      List<Long> lostEras) {
    this(
        version,
        joined,
        draining,
        placements,
        tokens,
        restore,
        lostEras,
        null,
        null,
        null,
        List.of(),
        null,
        null,
        null,
        List.of());
  }

  public View {
    toNotify = List.copyOf(Objects.requireNonNullElse(toNotify, List.of()));
    forgotten = List.copyOf(Objects.requireNonNullElse(forgotten, List.of()));
    joined = List.copyOf(joined);
    draining = List.copyOf(draining);
    placements = List.copyOf(placements);
    tokens = List.copyOf(tokens);
    lostEras = List.copyOf(Objects.requireNonNullElse(lostEras, List.of()));
  }

  static View first(List<Placement> placements) {
    return new View(0, List.of(), List.of(), placements, List.of(), null, List.of());
  }

  /// The cluster's name in answers and backups: its history's id, with a suffix if that history has
  /// lost commits.
  public String clusterName(String history) {
    return lostEras.isEmpty() ? history : history + "-" + Integer.toHexString(lostEras.hashCode());
  }

  /// The cluster's [FormatLevel].
  public int level() {
    return Objects.requireNonNullElse(raisedTo, FormatLevel.FIRST);
  }

  /// Whether a block that was written at a version may no longer commit. A holder may have been
  /// drained and emptied, and be in use again, or its requests may lack their summaries.
  public boolean barsBlocksOf(long earlier) {
    return undrainedIn != null && undrainedIn > earlier;
  }

  /// Whether anything but tokens may have changed since a version.
  public boolean hasChangedBeyondTokensSince(long earlier) {
    return earlier < Objects.requireNonNullElse(onlyTokensSince, version);
  }

  /// The same version, noted as one that bars the blocks of earlier ones.
  public View barringEarlierBlocks() {
    return edited(version, draft -> draft.undrainedIn = version);
  }

  /// The same version, of which three of these nodes must hear.
  public View notifying(List<String> nodes) {
    return edited(version, draft -> draft.toNotify = nodes);
  }

  public View withNoneToNotify() {
    return next(draft -> draft.toNotify = List.of());
  }

  public View withJoined(List<Member> changed) {
    return next(draft -> draft.joined = changed);
  }

  public View withDraining(List<String> changed) {
    return next(draft -> draft.draining = changed);
  }

  public View withPlacements(List<Placement> changed) {
    return next(draft -> draft.placements = changed);
  }

  public View withTokens(List<Token> changed) {
    return next(
        draft -> {
          draft.tokens = changed;
          if (level() >= FormatLevel.THIRD) {
            draft.onlyTokensSince = Objects.requireNonNullElse(onlyTokensSince, version);
          }
        });
  }

  public View withSignOn(@Nullable SignOn changed) {
    return next(draft -> draft.signOn = changed);
  }

  public View withRestore(Restore changed) {
    return next(draft -> draft.restore = changed);
  }

  public View withLostEras(List<Long> changed) {
    return next(draft -> draft.lostEras = changed);
  }

  public View withLevel(int changed) {
    return next(draft -> draft.raisedTo = changed);
  }

  public View withVoters(VoterSet changed) {
    return next(draft -> draft.voters = changed);
  }

  public View withForgotten(List<String> changed) {
    return next(draft -> draft.forgotten = changed);
  }

  public View withSets(GroupSets changed, List<Placement> theirs) {
    return next(
        draft -> {
          draft.sets = changed;
          draft.placements = theirs;
        });
  }

  private View next(Consumer<Draft> change) {
    return edited(version + 1, change);
  }

  private View edited(long newVersion, Consumer<Draft> change) {
    var draft = new Draft();
    change.accept(draft);
    return new View(
        newVersion,
        draft.joined,
        draft.draining,
        draft.placements,
        draft.tokens,
        draft.restore,
        draft.lostEras,
        draft.undrainedIn,
        draft.raisedTo,
        draft.voters,
        draft.forgotten,
        draft.sets,
        draft.signOn,
        draft.onlyTokensSince,
        draft.toNotify);
  }

  /// A copy of the fields, to change some of them.
  private final class Draft {
    List<Member> joined = joined();
    List<String> draining = draining();
    List<Placement> placements = placements();
    List<Token> tokens = tokens();
    @Nullable Restore restore = restore();
    List<Long> lostEras = lostEras();
    @Nullable Long undrainedIn = undrainedIn();
    @Nullable Integer raisedTo = raisedTo();
    @Nullable VoterSet voters = voters();
    List<String> forgotten = forgotten();
    @Nullable GroupSets sets = sets();
    @Nullable SignOn signOn = signOn();
    @Nullable Long onlyTokensSince;
    List<String> toNotify = toNotify();
  }
}
