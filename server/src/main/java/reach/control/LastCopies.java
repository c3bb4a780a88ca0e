package reach.control;

import java.util.Optional;
import java.util.Set;
import reach.cluster.GroupSet;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.Regrouping;

/// While the serving set lacks a group, another set may have the last copies of its shards. So no
/// set's files are deleted then, and one that is whole takes over if that group is lost.
final class LastCopies {
  private LastCopies() {}

  /// Whether the serving groups have shown that they, with the log, hold everything. They need not
  /// be current, since another set's replicas may take the room that they need to catch up.
  static boolean areServing(Observation observation) {
    GroupSet serving = observation.layout().sets().serving();
    return isWhole(serving, observation)
        || (serving.groups().noneMatch(group -> observation.copies(group).isEmpty())
            && new Servability(observation, /* shownBefore= */ false).hasLogForItsReplicas());
  }

  /// Whether an unused set should go on following the log, since it may have to take over.
  static boolean mayBeIn(GroupSet unused, Observation observation) {
    return !areServing(observation)
        && unused.groups().anyMatch(group -> !observation.copies(group).isEmpty());
  }

  /// A set from before a regrouping takes over only on the word of every holder, since that undoes
  /// the regrouping. The nodes that a catalog from before a loss names may be long gone.
  ///
  /// @param gone as for [GroupMoves#plan]
  static Optional<Command> takeOver(Observation observation, Set<String> gone) {
    GroupSets sets = observation.layout().sets();
    Regrouping interrupted = observation.interrupted().orElse(null);
    GroupSet heir = interrupted == null ? sets.served().getFirst() : interrupted.target();
    Set<String> givenUp = interrupted == null ? Set.of() : gone;
    return !heir.equals(sets.serving())
            && sets.serving().groups().anyMatch(group -> isLost(group, observation, givenUp))
            && isWhole(heir, observation)
        ? Optional.of(new Command.AdoptGroups(observation.progress().epoch(), heir.serial()))
        : Optional.empty();
  }

  private static boolean isLost(int group, Observation observation, Set<String> gone) {
    return observation.isOrphaned(group, gone) && observation.finders(group, gone).isEmpty();
  }

  private static boolean isWhole(GroupSet set, Observation observation) {
    return set.groups().allMatch(observation::hasCurrentCopy);
  }
}
