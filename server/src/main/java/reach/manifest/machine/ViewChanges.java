package reach.manifest.machine;

import static java.util.function.Predicate.not;
import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Layout;
import reach.manifest.SignOn;
import reach.manifest.Token;
import reach.manifest.View;
import reach.wire.FormatLevel;

/// The rules for changing members, placements and tokens. Each returns the next view, which is the
/// same one for a repeat, or refuses.
public final class ViewChanges {
  public static final int MAX_TOKENS = 1_000;

  private ViewChanges() {}

  static View join(Layout layout, Member member) {
    View view = layout.view();
    Member known = layout.member(member.name()).orElse(null);
    if (known == null) {
      return layout.isForgotten(member.name())
          ? view
          : view.withJoined(plus(view.joined(), member));
    }
    if (!known.equals(layout.voters().withRole(member))) {
      throw new Refusal(Reason.CONFLICT, "%s cannot join as %s".formatted(member, known));
    }
    return view;
  }

  /// See [reach.manifest.Command.BeginWith].
  static View beginWith(Layout layout, List<Member> added, List<String> drained) {
    View members = layout.view().withJoined(added).withDraining(drained);
    return members.withPlacements(layout.with(members).spread(members.placements().size()));
  }

  static View setDraining(Layout layout, long decidedOn, String node, boolean draining) {
    View next = draining ? drain(layout, node) : undrain(layout, node);
    if (next.version() != layout.view().version() && decidedOn != layout.view().version()) {
      throw new Refusal(Reason.STALE, "the members may have changed");
    }
    return next;
  }

  public static View drain(Layout layout, String node) {
    Member member = known(layout, node);
    View view = layout.view();
    if (layout.isDraining(node)) {
      return view;
    }
    for (Role role : List.of(Role.LOG, Role.SHARD)) {
      if (member.has(role) && layout.ring(role).size() <= Layout.COPIES) {
        throw new Refusal(
            Reason.CONFLICT,
            "draining %s would leave fewer than %d %s nodes; add one first"
                .formatted(node, Layout.COPIES, role.label()));
      }
    }
    return view.withDraining(plus(view.draining(), node));
  }

  /// Refuses to drain a node if too few others in its roles are running. The catalog's state does
  /// not say who is running, so the sender checks this before it sends the command.
  ///
  /// @param down the nodes that did not answer the leader just now
  public static void requireLiveSuccessors(Layout layout, String node, Set<String> down) {
    Member member = known(layout, node);
    for (Role role : List.of(Role.LOG, Role.SHARD)) {
      var others = layout.ring(role).stream().map(Member::name).filter(not(node::equals)).toList();
      var silent = others.stream().filter(down::contains).toList();
      if (member.has(role) && others.size() - silent.size() < Layout.COPIES) {
        throw new Refusal(
            Reason.CONFLICT,
            "draining %s would leave fewer than %d live %s nodes; start %s, or add a node"
                .formatted(node, Layout.COPIES, role.label(), String.join(" or ", silent)));
      }
    }
    // Once the log lacks its quorum, drains of the nodes that are gone are the way to regain it.
    Layout after = layout.with(drain(layout, node));
    if (layout.hasQuorum(Role.LOG, not(down::contains))
        && !after.hasQuorum(Role.LOG, not(down::contains))) {
      throw new Refusal(
          Reason.CONFLICT,
          "draining %s would leave fewer than %s; start or drain those that are down, or add a node"
              .formatted(node, after.quorum(Role.LOG).describe("live log")));
    }
    // Once it is drained, the next change or a `forget` would leave one node fewer to start.
    List<String> awaited = layout.view().toNotify();
    if (awaited.contains(node)
        && awaited.stream().filter(not(down::contains)).count() < Layout.COPIES) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "three of %s must hear that the members have changed; start them before draining any, with an empty data folder where a disk is gone"
              .formatted(String.join(", ", awaited)));
    }
  }

  private static View undrain(Layout layout, String node) {
    View view = layout.view();
    return layout.isDraining(known(layout, node).name())
        ? view.withDraining(view.draining().stream().filter(not(node::equals)).toList())
        : view;
  }

  /// See [reach.manifest.Command.Forget].
  static View forget(Layout layout, @Nullable Long decidedOn, String node) {
    if (decidedOn == null || layout.isForgotten(node)) {
      return forget(layout, node);
    }
    View view = layout.view();
    if (decidedOn != view.version()) {
      throw new Refusal(Reason.STALE, "the members may have changed");
    }
    return layout.member(node).isPresent()
        ? forget(layout, node)
        : view.withForgotten(plus(view.forgotten(), node));
  }

  public static View forget(Layout layout, String node) {
    if (layout.isForgotten(node)) {
      return layout.view();
    }
    if (known(layout, node).has(Role.CATALOG)) {
      throw new Refusal(
          Reason.CONFLICT,
          node + " is a voter; give its vote to another node first, with `reach voter replace`");
    }
    if (!layout.isDraining(node)) {
      throw notDrained(node);
    }
    if (layout.view().level() >= FormatLevel.SECOND) {
      requireAnotherGateway(layout, node);
    }
    return layout.view().withForgotten(plus(layout.view().forgotten(), node));
  }

  private static void requireAnotherGateway(Layout layout, String node) {
    var gateways = layout.members().stream().filter(each -> each.has(Role.GATEWAY));
    if (gateways.map(Member::name).toList().equals(List.of(node))) {
      throw new Refusal(Reason.CONFLICT, node + " is the last gateway; add another first");
    }
  }

  /// Refuses to forget the only gateway that runs, since the others may be retired. As with
  /// [#requireLiveSuccessors], the sender checks this.
  ///
  /// @param status may still list a node that the layout has forgotten
  public static void requireAnotherLiveGateway(Layout layout, ClusterStatus status, String node) {
    var live =
        status.nodes().stream()
            .filter(each -> each.alive() && each.roles().contains(Role.GATEWAY))
            .map(ClusterStatus.Node::name)
            .filter(not(layout::isForgotten));
    if (live.toList().equals(List.of(node))) {
      throw new Refusal(
          Reason.CONFLICT, node + " is the last gateway that runs; start or add another first");
    }
  }

  public static Refusal notDrained(String node) {
    return new Refusal(
        Reason.CONFLICT, node + " is not drained; run `reach drain` first, and let it finish");
  }

  public static Member known(Layout layout, String node) {
    return layout
        .member(node)
        .orElseThrow(() -> new Refusal(Reason.NOT_FOUND, "there is no node named " + node));
  }

  /// @param newest the level of each node's build, at its last boot
  static View raiseLevel(Layout layout, int level, Map<String, Integer> newest) {
    refuseOldNodes(
        layout.members().stream()
            .filter(node -> node.has(Role.CATALOG) || !layout.isDraining(node.name()))
            .map(Member::name)
            .filter(node -> newest.getOrDefault(node, 0) < level)
            .toList());
    return atLeastAt(layout.view(), level);
  }

  static View atLeastAt(View view, int level) {
    return level > view.level() ? view.withLevel(level) : view;
  }

  public static void refuseOldNodes(List<String> old) {
    if (!old.isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT,
          "these nodes have not started on the new release: %s. Restart them on it, or drain those that are gone"
              .formatted(String.join(", ", old)));
    }
  }

  static View place(Layout layout, List<Command.Move> moves) {
    View view = layout.view();
    var placements = new ArrayList<>(view.placements());
    for (Command.Move move : moves) {
      int place = layout.sets().placeOf(move.group());
      require(place >= 0, "no such group");
      placements.set(place, move.placement());
    }
    return view.withPlacements(placements);
  }

  static View addToken(View view, long decidedOn, Token token) {
    if (view.tokens().contains(token)) {
      return view;
    }
    if (view.tokens().stream().anyMatch(other -> other.name().equals(token.name()))) {
      throw new Refusal(Reason.CONFLICT, "there is already a token named " + token.name());
    }
    if (view.tokens().size() >= MAX_TOKENS) {
      throw new Refusal(Reason.TOO_LARGE, "a cluster has at most " + MAX_TOKENS + " tokens");
    }
    if (decidedOn != view.version()) {
      throw new Refusal(Reason.STALE, "the tokens may have changed");
    }
    return view.withTokens(plus(view.tokens(), token));
  }

  static View revokeToken(View view, Token token) {
    var others = view.tokens().stream().filter(other -> !other.equals(token)).toList();
    return others.size() == view.tokens().size() ? view : view.withTokens(others);
  }

  static View setSignOn(View view, long decidedOn, @Nullable SignOn signOn) {
    if (Objects.equals(view.signOn(), signOn)) {
      return view;
    }
    if (decidedOn != view.version()) {
      throw new Refusal(Reason.STALE, "sign-on may have changed");
    }
    return view.withSignOn(signOn);
  }

  static View noteIssuer(View view, Command.NoteIssuer noted) {
    SignOn known = view.signOn();
    return known != null
            && known.issuer().equals(noted.issuer())
            && known.published().equals(noted.from())
        ? view.withSignOn(known.with(noted.to()))
        : view;
  }

  static View recordLoss(View view, long era) {
    return view.lostEras().contains(era) ? view : view.withLostEras(plus(view.lostEras(), era));
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
