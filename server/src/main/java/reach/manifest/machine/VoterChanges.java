package reach.manifest.machine;

import static reach.base.Checks.require;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.manifest.Layout;
import reach.manifest.View;

/// The rules for changing the [VoterSet].
public final class VoterChanges {
  private static final int FEWEST = 3;
  private static final int MOST = 7;

  private VoterChanges() {}

  /// Returns the next set, which is the same one if this change is under way already, or refuses.
  public static VoterSet begin(Layout layout, @Nullable String add, @Nullable String remove) {
    require(add != null || remove != null, "name a node to add, one to remove, or both");
    VoterSet set = layout.voters();
    Member joining = add == null ? null : ViewChanges.known(layout, add).withVote(true);
    if (remove != null && !set.includes(ViewChanges.known(layout, remove).name())) {
      throw conflict(remove + " has no vote");
    }
    if (set.changing().isPresent()) {
      return amend(set, add, remove);
    }
    if (add != null && set.includes(add)) {
      throw conflict(add + " has a vote already");
    }
    if (set.seated().size() == 1) {
      throw conflict("a lone voter cannot be changed; restore a backup into a new cluster instead");
    }
    return withinLimits(new VoterSet(set.version() + 1, set.seated(), joining, remove));
  }

  private static VoterSet amend(VoterSet set, @Nullable String add, @Nullable String remove) {
    String changing = set.changing().orElseThrow();
    boolean joins = set.joining() != null;
    if (Objects.equals(remove, set.leaving())
        && (joins
            ? changing.equals(add)
            : add == null || (!add.equals(remove) && set.includes(add)))) {
      return set;
    }
    if (joins ? add == null && changing.equals(remove) : remove == null && changing.equals(add)) {
      return withinLimits(set.reversed());
    }
    throw conflict(
        "the voters change one at a time, and %s is still %s. Wait, or take that back with `reach voter %s %s`"
            .formatted(
                changing, joins ? "joining" : "leaving", joins ? "remove" : "add", changing));
  }

  private static VoterSet withinLimits(VoterSet set) {
    int count = set.all().size() - (set.leaving() == null ? 0 : 1);
    if (count < FEWEST || count > MOST) {
      throw conflict(
          "that would leave %d voters, and the catalog needs %d to %d; use `reach voter replace`"
              .formatted(count, FEWEST, MOST));
    }
    return set;
  }

  /// Refuses a change that would leave the catalog nearer to losing its quorum. So while a voter is
  /// down, the only change is to remove or replace one that is down. The catalog's state does not
  /// say who is running, so the sender checks this before it sends the command.
  ///
  /// @param down the nodes that did not answer the leader just now
  public static void requireQuorum(VoterSet next, Set<String> down) {
    Member joining = next.joining();
    if (joining != null && down.contains(joining.name())) {
      throw conflict(
          joining.name() + " is down, so a vote for it would risk the quorum; start it first");
    }
    List<String> absent = next.seated().stream().map(Member::name).filter(down::contains).toList();
    if (!absent.isEmpty() && absent.stream().noneMatch(voter -> voter.equals(next.leaving()))) {
      throw conflict(
          "that would risk the quorum while these voters are down: %s. Start, replace or remove them first"
              .formatted(String.join(", ", absent)));
    }
  }

  /// See [reach.manifest.Command.Fork].
  static View outranking(Layout layout, long lostVersion) {
    VoterSet set = layout.voters();
    // A node that was away may have stored a few versions more.
    return lostVersion <= set.version()
        ? layout.view()
        : layout
            .view()
            .withVoters(
                new VoterSet(lostVersion + 1_000, set.seated(), set.joining(), set.leaving()));
  }

  /// See [reach.manifest.Command.SeatVoters].
  static View seating(Layout layout, VoterSet set) {
    VoterSet present = layout.voters();
    if (set.equals(present)) {
      return layout.view();
    }
    long version = Math.max(set.version(), present.version() + 1);
    return layout
        .view()
        .withVoters(new VoterSet(version, set.seated(), set.joining(), set.leaving()));
  }

  private static Refusal conflict(String detail) {
    return new Refusal(Reason.CONFLICT, detail);
  }
}
