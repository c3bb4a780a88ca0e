package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reach.cluster.Member;

/// The slowly changing part of the manifest, which every node caches. It leaves out the founders,
/// which every node has in its configuration.
///
/// @param version grows with every change
/// @param joined the members added since the cluster was made
/// @param draining the members that are to hold no data
/// @param placements by group
/// @param restore absent unless the cluster was filled from a backup
/// @param lostEras those of the catalog's eras of which it is known to have lost commits
/// @param undrainedIn the last version that ended a drain
public record View(
    long version,
    List<Member> joined,
    List<String> draining,
    List<Placement> placements,
    List<Token> tokens,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Restore restore,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> lostEras,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long undrainedIn) {

  /// For a cluster in which no drain has ended.
  public View(
      long version,
      List<Member> joined,
      List<String> draining,
      List<Placement> placements,
      List<Token> tokens,
      @Nullable Restore restore,
      List<Long> lostEras) {
    this(version, joined, draining, placements, tokens, restore, lostEras, null);
  }

  public View {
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

  View withJoined(List<Member> changed) {
    return new View(
        version + 1, changed, draining, placements, tokens, restore, lostEras, undrainedIn);
  }

  View withDraining(List<String> changed) {
    return new View(
        version + 1, joined, changed, placements, tokens, restore, lostEras, undrainedIn);
  }

  /// The same version, noted as one that has ended a drain.
  View endingADrain() {
    return new View(version, joined, draining, placements, tokens, restore, lostEras, version);
  }

  /// Whether a node may have been drained and emptied, and be in use again, since a version.
  boolean hasEndedADrainSince(long earlier) {
    return undrainedIn != null && undrainedIn > earlier;
  }

  View withPlacements(List<Placement> changed) {
    return new View(version + 1, joined, draining, changed, tokens, restore, lostEras, undrainedIn);
  }

  View withTokens(List<Token> changed) {
    return new View(
        version + 1, joined, draining, placements, changed, restore, lostEras, undrainedIn);
  }

  View withRestore(Restore changed) {
    return new View(
        version + 1, joined, draining, placements, tokens, changed, lostEras, undrainedIn);
  }

  View withLostEras(List<Long> changed) {
    return new View(
        version + 1, joined, draining, placements, tokens, restore, changed, undrainedIn);
  }
}
