package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.cluster.Section;
import reach.sketch.Sharding;

/// A cluster's sets of groups. All follow the same log, so any that has a snapshot gives the same
/// answers. The names of its fields are a stored format, from format level 9 on.
///
///     one set ──begin──▶ waiting for loads ──▶ building ──switch──▶ two sets ──drop──▶ one set
///        ▲                      │ cancel           │ cancel
///        └──────────────────────┴──────────────────┘
///
/// If the serving set loses a group, another that is whole is [adopted][Command.AdoptGroups].
///
/// @param served oldest first. The last has the newest snapshots, and one other may stay for pins.
/// @param lastSerial that of the latest set to be begun. None is used twice.
/// @param failure why the cluster itself cancelled the latest regrouping
public record GroupSets(
    List<GroupSet> served,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Regrouping regrouping,
    int lastSerial,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String failure) {

  public GroupSets {
    served = List.copyOf(served);
  }

  public static GroupSets founding(Sharding sharding) {
    return new GroupSets(List.of(GroupSet.founding(sharding)), null, 0, null);
  }

  /// The served sets, and then the one that is being built. [View#placements] has this order.
  public List<GroupSet> all() {
    return regrouping == null
        ? served
        : Stream.concat(served.stream(), Stream.of(regrouping.target())).toList();
  }

  public GroupSet serving() {
    return served.getLast();
  }

  /// The set to ask for a snapshot, and for all that follows it.
  public GroupSet at(long snapshot) {
    for (GroupSet set : served.reversed()) {
      if (set.since() <= snapshot) {
        return set;
      }
    }
    return served.getFirst();
  }

  /// The served sets that no snapshot from the horizon on is asked of, nor ever will be.
  public Stream<GroupSet> unused(long horizon) {
    return served.stream().filter(set -> !at(Math.max(horizon, set.since())).equals(set));
  }

  /// The served sharding with the largest groups, which the limits on changes go by.
  public Sharding coarsest() {
    return Collections.min(served, Comparator.comparingInt(GroupSet::size)).sharding();
  }

  public Optional<GroupSet> find(int group) {
    return all().stream().filter(set -> set.has(group)).findAny();
  }

  /// The same for a group that another node has named, whose view may be older or newer.
  public GroupSet of(int group) {
    return find(group)
        .orElseThrow(() -> new Refusal(Reason.UNAVAILABLE, "this node knows no group " + group));
  }

  public boolean isBeingBuilt(int group) {
    return regrouping != null && regrouping.target().has(group);
  }

  /// Whether a group's set has been dropped or cancelled, which is for good.
  public boolean isRetired(int group) {
    int serial = GroupSet.serialOf(group);
    return serial <= lastSerial && all().stream().noneMatch(set -> set.serial() == serial);
  }

  /// A group's place among the [View#placements], or -1.
  public int placeOf(int group) {
    int before = 0;
    for (GroupSet set : all()) {
      if (set.has(group)) {
        return before + group - set.first();
      }
      before += set.size();
    }
    return -1;
  }

  /// Names a group's shards for a message.
  public String describe(int group) {
    return find(group).map(set -> set.describe(Section.of(group))).orElse("group " + group);
  }
}
