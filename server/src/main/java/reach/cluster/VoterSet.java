package reach.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The catalog's voters, and the change of them that is under way. A change goes in steps of one
/// voter: first one joins, and then one leaves. During a step, Raft may go by [#seated] or by
/// [#target].
///
/// @param version 0 for the founders' set. The catalog commits each later one.
/// @param leaving one of `seated`
public record VoterSet(
    long version,
    List<Member> seated,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Member joining,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String leaving) {
  public VoterSet {
    seated = List.copyOf(seated);
  }

  public static VoterSet of(List<Member> founders) {
    return new VoterSet(
        0, founders.stream().filter(node -> node.has(Role.CATALOG)).toList(), null, null);
  }

  /// Every node that must run a voter.
  public List<Member> all() {
    return joining == null ? seated : Stream.concat(seated.stream(), Stream.of(joining)).toList();
  }

  public boolean includes(String node) {
    return all().stream().anyMatch(voter -> voter.name().equals(node));
  }

  /// Whether the node has a vote both before the present step and after it.
  public boolean keeps(String node) {
    return includes(node) && !changing().equals(Optional.of(node));
  }

  /// The voter that joins or leaves in the present step.
  public Optional<String> changing() {
    return Optional.ofNullable(joining == null ? leaving : joining.name());
  }

  /// The voters after the present step.
  public List<Member> target() {
    return joining != null
        ? all()
        : seated.stream().filter(voter -> !voter.name().equals(leaving)).toList();
  }

  /// The set once Raft has committed the present step.
  public VoterSet stepped() {
    return new VoterSet(version + 1, target(), null, joining == null ? null : leaving);
  }

  /// The set that takes the present step back, whether or not Raft has made it.
  public VoterSet reversed() {
    return joining != null
        ? new VoterSet(version + 1, target(), null, joining.name())
        : new VoterSet(
            version + 1,
            target(),
            seated.stream().filter(voter -> voter.name().equals(leaving)).findAny().orElseThrow(),
            null);
  }

  /// Whether these nodes are most of the voters, both before the present step and after it.
  public boolean mostAreAmong(Set<String> nodes) {
    return Stream.of(seated, target())
        .allMatch(
            set -> set.stream().map(Member::name).filter(nodes::contains).count() > set.size() / 2);
  }

  /// The node with the catalog's role if it is in this set, and otherwise without.
  public Member withRole(Member node) {
    boolean votes = includes(node.name());
    return votes == node.has(Role.CATALOG) ? node : node.withVote(votes);
  }
}
