package reach.catalog.recovery.history;

import static java.util.function.Predicate.not;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.recovery.FoundingRule;
import reach.catalog.recovery.history.FoundingCall.Reply;
import reach.cluster.Member;
import reach.manifest.Command;
import reach.manifest.History;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.runtime.Timing;

/// On the leader of a blank catalog, asks the members what they remember, and founds the first
/// history when a [FoundingCall] orders it. Safe to share between threads: of orders that race, the
/// log's first takes effect, and the others change nothing.
final class Founder {
  private static final Logger LOG = LoggerFactory.getLogger(Founder.class);
  private static final Reply ALREADY_FOUNDED =
      new Reply(Reason.CONFLICT, "this cluster is already founded, so nothing was changed");

  private final Host host;
  private final ManifestMachine machine;
  private final IncarnationTracker tracker;
  private final BooleanSupplier leads;
  private final Predicate<Command> commit;
  private final Broadcast broadcast;

  /// Until when nodes that were added to an earlier cluster get to introduce themselves.
  private final Deadline introductions;

  /// The key of the order behind each history that this voter has proposed. An id is never derived
  /// from its key, since a script may use one key for every rebuild.
  private final Map<String, String> orders = new ConcurrentHashMap<>();

  /// @param commit says whether this voter could commit and apply a command
  Founder(
      Host host,
      ManifestMachine machine,
      IncarnationTracker tracker,
      BooleanSupplier leads,
      Predicate<Command> commit) {
    this.host = host;
    this.machine = machine;
    this.tracker = tracker;
    this.leads = leads;
    this.commit = commit;
    broadcast = new Broadcast(host);
    introductions = host.scheduler().after(Timing.WAIT_FOR_ALL);
  }

  /// Asks every member now. A node that remembers a history is named only after a commit, which
  /// proves that this voter still leads. Otherwise its successor may have founded that history.
  FoundingRule.Verdict survey(boolean ordered) {
    List<Member> founders = host.config().founders();
    Membership known = tracker.membership();
    var histories = new HashMap<String, String>();
    askFollowed(known.all(founders))
        .forEach((node, followed) -> histories.put(node, followed.id()));
    List<String> members = known.active(founders).stream().map(Member::name).toList();
    List<String> voters = host.voters().all().stream().map(Member::name).toList();
    FoundingRule.Verdict verdict = FoundingRule.decide(ordered, members, voters, histories);
    if (verdict instanceof FoundingRule.Remembered && !commit.test(new Command.Read())) {
      throw noLeader();
    }
    return verdict;
  }

  Reply answer(FoundingCall.Request order) {
    if (!leads.getAsBoolean()) {
      // Voters that have lost too much elect nobody, and the order should not wait for that.
      if (tracker.startedInAHistory()) {
        return machine.history().isPresent() ? ALREADY_FOUNDED : remembered(host.name());
      }
      throw noLeader();
    }
    if (machine.history().isPresent()) {
      return outcome(order);
    }
    if (!introductions.passed()) {
      return new Reply(Reason.UNAVAILABLE, "the voters have only just started");
    }
    return switch (survey(/* ordered= */ true)) {
      case FoundingRule.Found _ -> found(order);
      case FoundingRule.Remembered(String node) ->
          machine.history().isPresent() ? outcome(order) : remembered(node);
      case FoundingRule.Silent(List<String> nodes) -> new Reply(Reason.UNAVAILABLE, waitFor(nodes));
      case FoundingRule.Unordered _ -> throw new IllegalStateException("the order was given");
    };
  }

  static String waitFor(List<String> silent) {
    return "a new cluster waits for %d nodes, such as %s, which may hold an earlier one's data. Start them."
        .formatted(silent.size(), silent.getFirst());
  }

  private Reply found(FoundingCall.Request order) {
    String id = PendingForks.randomHistoryId(host);
    orders.put(id, order.key());
    if (!keepDrains() || !commit.test(new Command.Found(id))) {
      throw noLeader();
    }
    if (history().equals(Optional.of(id))) {
      LOG.info("an operator has founded the cluster, in history {}", id);
    }
    return outcome(order);
  }

  /// The order has not waited for founders that were drained, so those that are gone must get no
  /// data.
  private boolean keepDrains() {
    Membership known = tracker.membership();
    List<Member> drained =
        host.config().founders().stream()
            .filter(node -> known.draining().contains(node.name()))
            .toList();
    Set<String> running = askFollowed(drained).keySet();
    List<String> gone = drained.stream().map(Member::name).filter(not(running::contains)).toList();
    return gone.isEmpty() || commit.test(new Command.BeginWith(known.active(List.of()), gone));
  }

  private Map<String, IncarnationTracker.Followed> askFollowed(List<Member> nodes) {
    return broadcast.call(
        nodes, IncarnationTracker.FOLLOWED, _ -> Map.of(), IncarnationTracker.Followed.class);
  }

  private Reply outcome(FoundingCall.Request order) {
    return order.key().equals(orders.get(history().orElseThrow(Founder::noLeader)))
        ? Reply.FOUNDED
        : ALREADY_FOUNDED;
  }

  private Optional<String> history() {
    return machine.history().map(History::id);
  }

  private static Reply remembered(String node) {
    return new Reply(
        Reason.CONFLICT,
        "this cluster is already founded: %s belongs to it, so nothing was changed. If the voters have lost their disks, restore those. To give up the data, empty every node's data folder first."
            .formatted(node));
  }

  private static Refusal noLeader() {
    return new Refusal(Reason.UNAVAILABLE, "the catalog has no leader yet");
  }
}
