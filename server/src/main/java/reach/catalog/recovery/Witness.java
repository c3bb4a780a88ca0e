package reach.catalog.recovery;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.catalog.LogPosition;
import reach.cluster.VoterSet;

/// What one node remembers of the catalog, apart from any log that it keeps.
///
/// @param history the newest that it knows its disk to belong to; empty on a blank disk
/// @param ended the earlier histories that an accepted loss led from to that one
/// @param seen its commit mark in that history
/// @param voters the newest set on its disk; absent for the founders'. On a blank disk, the one
///   that it has kept outside its data folder.
/// @param vouches present if every commit that a client hears of is marked on three nodes, and this
///   node has read the catalog since it started. Its mark then covers all that it ever synced,
///   whatever became of its disk. Absent below format level 9, and after a
///   [notice][reach.manifest.View#toNotify] that names no members, until the node has read that
///   view.
public record Witness(
    String node,
    boolean votes,
    String history,
    List<String> ended,
    LogPosition seen,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable VoterSet voters,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean vouches) {
  /// For a node that knows of no change of voters.
  public Witness(String node, boolean votes, String history, List<String> ended, LogPosition seen) {
    this(node, votes, history, ended, seen, null);
  }

  public Witness(
      String node,
      boolean votes,
      String history,
      List<String> ended,
      LogPosition seen,
      @Nullable VoterSet voters) {
    this(node, votes, history, ended, seen, voters, null);
  }

  public Witness {
    ended = List.copyOf(ended);
  }

  /// A node with an empty disk.
  public static Witness blank(String node, boolean votes) {
    return new Witness(node, votes, "", List.of(), LogPosition.NONE);
  }

  /// The same node, once it [#vouches].
  public Witness vouching() {
    return new Witness(node, votes, history, ended, seen, voters, true);
  }

  /// The same node, where its word does not count.
  public Witness notVouching() {
    return new Witness(node, votes, history, ended, seen, voters);
  }

  boolean canVouch() {
    return vouches != null;
  }

  public long votersVersion() {
    return voters == null ? 0 : voters.version();
  }

  /// Whether its disk is empty or its mark damaged. After an accepted loss, marks are given up on
  /// purpose.
  public boolean hasForgotten() {
    return seen.equals(LogPosition.NONE) && ended.isEmpty();
  }

  /// Whether the two belong to histories of which neither came from the other.
  public boolean isForeignTo(Witness other) {
    return !history.isEmpty()
        && !other.history.isEmpty()
        && !history.equals(other.history)
        && !precedes(other)
        && !other.precedes(this);
  }

  /// Whether a catalog that the other follows must hold the commit that this one has seen. A node
  /// gives up its mark only once it has itself heard that a loss was accepted.
  public boolean binds(Witness other) {
    return !seen.equals(LogPosition.NONE) && !isForeignTo(other);
  }

  /// What to report beside a log of these histories. If they are another cluster's, the voter is of
  /// that one, whatever the rest of its node remembers.
  public Witness beside(Set<String> logged) {
    boolean fits =
        logged.isEmpty()
            || history.isEmpty()
            || logged.contains(history)
            || ended.stream().anyMatch(logged::contains);
    return fits
        ? this
        : new Witness(node, votes, Collections.min(logged), List.of(), LogPosition.NONE);
  }

  private boolean precedes(Witness other) {
    return other.ended.contains(history);
  }
}
