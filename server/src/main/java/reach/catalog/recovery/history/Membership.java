package reach.catalog.recovery.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.cluster.Member;
import reach.manifest.View;

/// How the members differ from the founders. Nodes store it, because voters that start on old disks
/// cannot know whom else to ask.
///
/// @param viewVersion of the view that it comes from; absent in files of release 0.3.0
record Membership(
    List<Member> joined,
    List<String> draining,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long viewVersion) {
  static final Membership FOUNDERS = new Membership(List.of(), List.of());

  Membership {
    joined = List.copyOf(joined);
    draining = List.copyOf(draining);
  }

  Membership(List<Member> joined, List<String> draining) {
    this(joined, draining, null);
  }

  static Membership of(View view) {
    return new Membership(view.joined(), view.draining(), view.version());
  }

  /// Every node that either has seen join. A drain can be undone, so the later view says who is
  /// draining. Memberships without a version are from a time when drains were final.
  Membership union(Membership other) {
    Membership later = other.version() > version() ? other : this;
    Membership tied = other.version() == version() ? other : later;
    return new Membership(
        Stream.concat(joined.stream(), other.joined.stream()).distinct().toList(),
        Stream.concat(later.draining.stream(), tied.draining.stream()).distinct().toList(),
        later.viewVersion);
  }

  long version() {
    return viewVersion == null ? 0 : viewVersion;
  }

  List<Member> all(List<Member> founders) {
    return Stream.concat(founders.stream(), joined.stream()).toList();
  }

  /// The members that are not draining.
  List<Member> active(List<Member> founders) {
    return all(founders).stream().filter(member -> !draining.contains(member.name())).toList();
  }
}
