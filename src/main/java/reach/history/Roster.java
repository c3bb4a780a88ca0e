package reach.history;

import java.util.List;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.manifest.View;

/// How the members differ from the founders. Nodes store it, because voters that start on old disks
/// cannot know whom else to ask.
record Roster(List<Member> joined, List<String> draining) {
  static final Roster FOUNDERS = new Roster(List.of(), List.of());

  Roster {
    joined = List.copyOf(joined);
    draining = List.copyOf(draining);
  }

  static Roster of(View view) {
    return new Roster(view.joined(), view.draining());
  }

  /// Both lists only ever grow, so this is the later of the two.
  Roster union(Roster other) {
    return new Roster(
        Stream.concat(joined.stream(), other.joined.stream()).distinct().toList(),
        Stream.concat(draining.stream(), other.draining.stream()).distinct().toList());
  }

  /// The members that are not draining.
  List<Member> active(List<Member> founders) {
    return Stream.concat(founders.stream(), joined.stream())
        .filter(member -> !draining.contains(member.name()))
        .toList();
  }
}
