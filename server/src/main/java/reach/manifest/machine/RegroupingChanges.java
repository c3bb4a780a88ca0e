package reach.manifest.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.cluster.Role;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.manifest.Regrouping;
import reach.manifest.View;
import reach.sketch.Sharding;
import reach.wire.FormatLevel;

/// The rules for changing the [GroupSets]. Each returns the next view, which is the same one for a
/// repeat, or refuses.
final class RegroupingChanges {

  private RegroupingChanges() {}

  static View begin(Layout layout, Command.BeginRegrouping asked) {
    View view = layout.view();
    GroupSets sets = layout.sets();
    var sharding = new Sharding(sets.serving().sharding().shards(), asked.groups());
    if (sets.all().getLast().sharding().equals(sharding)) {
      return view;
    }
    Optional<String> objection = objection(view, sets);
    if (objection.isPresent()) {
      throw new Refusal(Reason.CONFLICT, objection.get());
    }
    if (asked.viewVersion() != view.version()) {
      throw new Refusal(Reason.STALE, "another regrouping may have begun");
    }
    int serial = sets.lastSerial() + 1;
    var target = new GroupSet(serial, sharding, layout.ring(Role.LOG).size(), 0);
    return with(
        layout, new GroupSets(sets.served(), new Regrouping(target, null, 0), serial, null));
  }

  private static Optional<String> objection(View view, GroupSets sets) {
    if (view.level() < FormatLevel.THIRD) {
      return Optional.of("regrouping needs format level 9");
    }
    if (view.restore() != null && !view.restore().whole()) {
      return Optional.of("the cluster is being restored");
    }
    if (sets.regrouping() != null) {
      return Optional.of(
          "a regrouping to %d groups is under way; let it end, or run `reach regroup --cancel`"
              .formatted(sets.regrouping().target().size()));
    }

    return sets.lastSerial() < GroupSet.MAX_SERIAL
        ? Optional.empty()
        : Optional.of("the cluster has been regrouped too often");
  }

  static Optional<Regrouping> underWay(Layout layout, int serial) {
    return Optional.ofNullable(layout.sets().regrouping())
        .filter(regrouping -> regrouping.target().serial() == serial);
  }

  static View building(Layout layout, Regrouping based) {
    GroupSets sets = layout.sets();
    return with(layout, new GroupSets(sets.served(), based, sets.lastSerial(), null));
  }

  /// The set of the oldest pin has all later snapshots too, so any sets between give theirs up.
  static View switching(Layout layout, int serial, long snapshot, long horizon) {
    GroupSets sets = layout.sets();
    Regrouping built =
        underWay(layout, serial)
            .filter(regrouping -> regrouping.base() != null)
            .orElseThrow(() -> new Refusal(Reason.STALE, "those groups are not being built"));
    var served = new ArrayList<>(sets.served());
    int oldest = sets.at(horizon).serial();
    served.replaceAll(set -> set.serial() > oldest ? set.servingSince(snapshot) : set);
    served.add(built.target().servingSince(snapshot));
    return with(layout, new GroupSets(served, null, serial, null));
  }

  static View cancel(Layout layout, int serial, @Nullable String failure, long horizon) {
    GroupSets sets = layout.sets();
    if (serial > 0 && sets.serving().serial() == serial) {
      throw new Refusal(
          Reason.CONFLICT,
          "the regrouping to %d groups has ended; regroup again to go back"
              .formatted(sets.serving().size()));
    }
    if (failure == null && interrupted(layout, serial, horizon).isPresent()) {
      throw new Refusal(
          Reason.CONFLICT,
          "the catalog has lost commits, so the new groups may have the only copies. Start the shard nodes; the regrouping then ends by itself");
    }
    // An operator's cancellation also ends the report of a failure.
    boolean noted = serial == sets.lastSerial() && sets.failure() != null && failure == null;
    return underWay(layout, serial).isEmpty() && !noted
        ? layout.view()
        : with(layout, new GroupSets(sets.served(), null, serial, failure));
  }

  private static Optional<Regrouping> interrupted(Layout layout, int serial, long horizon) {
    return underWay(layout, serial).filter(regrouping -> regrouping.isInterrupted(horizon));
  }

  /// Either of the sets that may be adopted has every snapshot that can be pinned.
  static View adopt(Layout layout, int serial, long horizon) {
    GroupSets sets = layout.sets();
    Optional<GroupSet> built = interrupted(layout, serial, horizon).map(Regrouping::target);
    GroupSet heir = built.orElse(sets.served().getFirst());
    if (heir.serial() != serial || heir.equals(sets.serving())) {
      throw new Refusal(Reason.STALE, "those groups cannot take over");
    }
    String failure = built.isPresent() ? null : "every replica of a new group was lost";
    return with(layout, new GroupSets(List.of(heir), null, sets.lastSerial(), failure));
  }

  static View drop(Layout layout, int serial, long horizon) {
    GroupSets sets = layout.sets();
    if (sets.unused(horizon).noneMatch(set -> set.serial() == serial)) {
      return layout.view();
    }
    List<GroupSet> others = sets.served().stream().filter(set -> set.serial() != serial).toList();
    return with(
        layout, new GroupSets(others, sets.regrouping(), sets.lastSerial(), sets.failure()));
  }

  private static View with(Layout layout, GroupSets next) {
    return layout
        .view()
        .withSets(
            next,
            next.all().stream()
                .flatMapToInt(GroupSet::groups)
                .mapToObj(layout::placement)
                .toList());
  }
}
