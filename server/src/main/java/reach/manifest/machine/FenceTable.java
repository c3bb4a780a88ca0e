package reach.manifest.machine;

import static java.util.Objects.requireNonNullElse;
import static reach.manifest.machine.Lane.NO_SENDER;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.Fence;
import reach.base.Reason;
import reach.base.Scope;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.IdempotencyKey;
import reach.manifest.SignOn;
import reach.manifest.Subject;
import reach.manifest.Token;
import reach.manifest.Verdict;
import reach.manifest.View;
import reach.wire.FormatLevel;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Keeps a change whose sender has gone from undoing a later one.
///
/// Nothing shows whether a sender has gone, but its fence shows when it last was there. So a change
/// is refused if it could undo one that may have begun since, and a sender that is still there
/// sends it again. Time is told by the *mark*, which counts changes. A change is taken to begin as
/// it commits, unless the cluster knew of it earlier. No sender's word is taken for that.
///
/// Busy senders would starve each other by this rule alone. So an overtaken change gets a [Turn].
///
/// From format level 8, each team's token has a [Lane] of its own. Changes of tokens that have no
/// segment in common neither bar nor wait for each other. The same holds for each grant with
/// prefixes, and from level 10 for each set of them that a change relies on.
///
/// The mark leaps when the cluster is founded, restored or loses changes, and bars all before.
///
/// In a checkpoint it is three marks and the common lane, and [Stored] for the rest.
final class FenceTable {
  private static final long LEAST_LEAP = 1L << 32;

  /// Five hundred leaps stay below 2^53, past which JavaScript cannot hold a mark.
  private static final long LEAP_SPREAD = 1L << 44;

  /// The lane of all senders but teams. It sorts first.
  private static final String COMMON = "";

  /// Joins the IDs of several grants into their lane's name.
  private static final String AND = "+";

  /// Each change is compared with every lane, so further sets of grants use the common one.
  private static final int MOST_LANES = 2_000;

  private static final Verdict OVERTAKEN =
      Verdict.refuse(
          Reason.OVERTAKEN,
          "this change arrived after a later one that it could undo; send it again with the same key and a new fence");

  private static final Verdict KEY_EXPIRED =
      Verdict.refuse(
          Reason.KEY_EXPIRED,
          "this change was first sent so long ago that its Idempotency-Key may be forgotten, so it is not made again");

  /// What a checkpoint has of the table as JSON, from format level 8 on.
  ///
  /// @param unused that of the common lane
  record Stored(
      SortedMap<String, Lane> teams,
      List<Lane.Grant> unused,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable SortedMap<Long, LoadMarks> loads) {}

  /// What is known of an open load, from format level 8 on.
  ///
  /// @param overlappedAt the latest commit that may have added to its segments. That stands in for
  ///   [Lane#addedAt], so commits of unrelated loads pass each other.
  /// @param stagedAt its latest batch during a turn. Its commit may be a member of that turn, and
  ///   yet has names that are later.
  record LoadMarks(long overlappedAt, long stagedAt) {}

  private long mark;
  private long leapedTo;

  /// By [ChangeRequest#bearer] or by grants' IDs, or [#COMMON].
  private final TreeMap<String, Lane> lanes = new TreeMap<>();

  /// By open load. Copies share it, so it is replaced and never changed.
  private SortedMap<Long, LoadMarks> loads = new TreeMap<>();

  /// By lane. Those of several grants are added as they are needed, and copies share them.
  private Map<String, Scope> teams = new HashMap<>();

  private boolean isRaised;

  long mark() {
    return mark;
  }

  FenceTable copy() {
    var copy = new FenceTable();
    copy.mark = mark;
    copy.leapedTo = leapedTo;
    copy.lanes.putAll(lanes);
    copy.loads = loads;
    copy.teams = teams;
    copy.isRaised = isRaised;
    return copy;
  }

  /// Moves the mark far on, to numbers that a cluster of another name is all but sure not to use.
  /// Copies with earlier marks may have ended, and been undone, in changes that it never saw.
  void leap(String cluster) {
    mark += LEAST_LEAP + Math.floorMod(Hashing.xxh3_64().hashCharsToLong(cluster), LEAP_SPREAD);
    leapedTo = mark;
    lanes.replaceAll((_, lane) -> lane.with(null));
  }

  /// Refuses a request that the keys cannot vouch for, since its own may be forgotten.
  ///
  /// @param forgottenThrough the mark of the newest key that is forgotten
  Verdict judgeAge(ChangeRequest request, long forgottenThrough) {
    Fence fence = request.fence();
    if (fence == null) {
      return Verdict.NEW;
    }
    // A mark from the future was read from a cluster that has since been rebuilt.
    if (fence.seen() > mark || fence.seen() < Math.max(leapedTo, forgottenThrough)) {
      return OVERTAKEN;
    }
    return fence.began() < forgottenThrough ? KEY_EXPIRED : Verdict.NEW;
  }

  /// Refuses a request that may not commit now. Its gateway then asks to [#queue] it.
  Verdict judgeOrder(ChangeRequest request) {
    if (isBarred(request) || wouldBarATurn(request)) {
      return OVERTAKEN;
    }
    Long since = request.noAddsSince();
    return since != null && lastAddThatConcerns(request) > since
        ? Verdict.refuse(Reason.STALE, "pairs were added meanwhile")
        : Verdict.NEW;
  }

  private long lastAddThatConcerns(ChangeRequest request) {
    long byCommits =
        request.effect() instanceof CloseLoad closing ? marksOf(closing.load()).overlappedAt() : 0;
    return lanes.keySet().stream()
        .filter(name -> meets(request, name))
        .mapToLong(name -> lane(name).addedAt())
        .reduce(byCommits, Math::max);
  }

  /// Says what is next for a request that was overtaken, or held back for a turn: to wait
  /// (`STALE`), to go back to its sender (`OVERTAKEN`), for which it gets a turn, or to commit.
  Verdict queue(ChangeRequest request, long tookMillis, long waitedMillis) {
    boolean barred = isBarred(request);
    String own = laneOf(request);
    Fence fence = request.fence();
    IdempotencyKey key = request.key();
    Lane.Grant asked =
        barred && fence != null && key != null ? new Lane.Grant(key, fence.seen()) : null;
    if (asked != null && lane(own).hasWasted(asked)) {
      return OVERTAKEN;
    }
    Map<String, Turn> inTheWay = turnsBefore(request);
    inTheWay.values().removeIf(turn -> !barred && !couldUndo(request, turn));
    if (inTheWay.values().stream().anyMatch(turn -> waitedMillis < turn.millis())) {
      return Verdict.refuse(Reason.STALE, "other changes have their turn");
    }
    inTheWay.keySet().forEach(name -> lanes.put(name, lane(name).with(null)));
    if (asked == null || fence == null) {
      return Verdict.NEW;
    }
    long millis = Turn.millisFor(tookMillis, fence.overtaken());
    Turn joined = turnFor(request).with(asked.key(), kindsOf(request), millis);
    lanes.put(own, isRaised ? lane(own).granting(asked, joined) : lane(own).with(joined));
    return OVERTAKEN;
  }

  /// The open turn of its lane, or a new one. The request began before all open turns that it
  /// meets, so a new one takes the earliest of their marks, and bars none of their members.
  private Turn turnFor(ChangeRequest request) {
    Turn open = lane(laneOf(request)).turn();
    return open != null
        ? open
        : new Turn(
            turnsMet(request).values().stream()
                .mapToLong(Turn::mark)
                .min()
                .orElseGet(() -> ++mark));
  }

  private boolean isBarred(ChangeRequest request) {
    Fence fence = request.fence();
    if (fence == null) {
      return false;
    }
    for (var lane : lanes.entrySet()) {
      for (Kind kind : kindsOf(request)) {
        if (lane.getValue().barrier(kind.undoes()).facing(senderOf(request)) > fence.seen()
            && meets(request, lane.getKey())) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean wouldBarATurn(ChangeRequest request) {
    return turnsBefore(request).values().stream().anyMatch(turn -> couldUndo(request, turn));
  }

  private static boolean couldUndo(ChangeRequest request, Turn turn) {
    return kindsOf(request).stream().map(Kind::undoes).anyMatch(turn.kinds()::contains);
  }

  private Map<String, Turn> turnsBefore(ChangeRequest request) {
    long began = began(request);
    Map<String, Turn> turns = turnsMet(request);
    turns.values().removeIf(turn -> began <= turn.mark());
    return turns;
  }

  /// By the names of their lanes.
  private Map<String, Turn> turnsMet(ChangeRequest request) {
    var turns = new TreeMap<String, Turn>();
    lanes.forEach(
        (name, lane) -> {
          Turn open = lane.turn();
          if (open != null && meets(request, name)) {
            turns.put(name, open);
          }
        });
    return turns;
  }

  /// Whether the request's token and a lane's may change the same segment.
  private boolean meets(ChangeRequest request, String lane) {
    return !scopeOf(request).narrow(scopeOf(lane).prefixes()).isEmpty();
  }

  Scope scopeOf(ChangeRequest request) {
    return scopeOf(laneOf(request));
  }

  /// [Scope#ALL] unless the lane's token, or each of its grants, has prefixes and is in force.
  private Scope scopeOf(String lane) {
    if (lane.contains(AND) && !teams.containsKey(lane)) {
      List<String> prefixes =
          Stream.of(lane.split(Pattern.quote(AND)))
              .flatMap(grant -> scopeOf(grant).prefixes().stream())
              .toList();
      teams.put(lane, new Scope(prefixes));
    }
    return teams.getOrDefault(lane, Scope.ALL);
  }

  private String laneOf(ChangeRequest request) {
    Subject subject = request.subject();
    String name =
        subject != null && (subject.grants().size() == 1 || subject.ownsKeys() != null)
            ? String.join(AND, new TreeSet<>(subject.grants()))
            : request.bearer();
    if (name == null || scopeOf(name).isAll()) {
      return COMMON;
    }
    return name.contains(AND)
            && lanes.tailMap(COMMON, false).size() >= MOST_LANES
            && !lanes.containsKey(name)
        ? COMMON
        : name;
  }

  private Lane lane(String name) {
    return lanes.getOrDefault(name, Lane.EMPTY);
  }

  /// A mark that nobody can have read before the change began.
  private long began(ChangeRequest request) {
    Long waitedAt = request.waitedAt();
    long began = 1 + (waitedAt == null ? mark : Math.clamp(waitedAt, 0, mark));
    IdempotencyKey key = request.key();
    return turnsMet(request).values().stream()
        .filter(turn -> key != null && turn.members().contains(key))
        .mapToLong(Turn::mark)
        .reduce(began, Math::min);
  }

  /// Records a request that has ended. Those of old releases leave no trace, because voters replay
  /// them from different checkpoints.
  void add(ChangeRequest request) {
    if (request.effect() instanceof ChangeRequest.Stage stage) {
      noteBatchOf(stage.load());
    }
    if (request.kinds() == null) {
      return;
    }
    long began = began(request);
    if (request.effect() instanceof CloseLoad closing) {
      began = Math.max(began, marksOf(closing.load()).stagedAt());
    }
    mark++;
    String own = laneOf(request);
    long addedAt = isRaised && request.effect() instanceof CloseLoad ? lane(own).addedAt() : mark;
    for (Kind kind : kindsOf(request)) {
      lanes.put(own, lane(own).after(kind, began, senderOf(request), addedAt));
    }
    IdempotencyKey key = request.key();
    if (key != null) {
      // A refusal names only its key.
      lanes.replaceAll((_, lane) -> lane.without(key));
    }
  }

  /// Completes [#add] for a request that ends a load.
  ///
  /// @param others the open loads to whose segments it may have added
  void endLoad(long load, List<Long> others) {
    if (isRaised) {
      loads = new TreeMap<>(loads);
      others.forEach(other -> loads.put(other, new LoadMarks(mark, marksOf(other).stagedAt())));
      loads.remove(load);
    }
  }

  private void noteBatchOf(long load) {
    if (isRaised && lanes.values().stream().anyMatch(lane -> lane.turn() != null)) {
      loads = new TreeMap<>(loads);
      loads.put(load, new LoadMarks(marksOf(load).overlappedAt(), mark + 1));
    }
  }

  private LoadMarks marksOf(long load) {
    return loads.getOrDefault(load, new LoadMarks(0, 0));
  }

  void advanceTime(long nowMillis) {
    lanes.replaceAll((_, lane) -> lane.at(nowMillis));
  }

  /// Takes in the level and the tokens. A revoked token's changes go on barring earlier ones.
  void follow(View view) {
    if (view.level() < FormatLevel.SECOND) {
      return;
    }
    isRaised = true;
    var scopes = new HashMap<String, Scope>();
    for (Token token : view.tokens()) {
      Token.Team team = token.team();
      if (team != null) {
        scopes.put(token.sha256(), new Scope(team.prefixes()));
      }
    }
    SignOn signOn = view.signOn();
    for (SignOn.Grant grant : signOn == null ? List.<SignOn.Grant>of() : signOn.grants()) {
      if (grant.prefixes() != null) {
        scopes.put(grant.id(), new Scope(grant.prefixes()));
      }
    }
    teams = scopes;
    for (String name : List.copyOf(lanes.tailMap(COMMON, false).keySet())) {
      if (scopeOf(name).isAll()) {
        lanes.put(COMMON, lane(COMMON).withBarriersOf(lane(name)));
        lanes.remove(name);
      }
    }
  }

  private static List<Kind> kindsOf(ChangeRequest request) {
    return requireNonNullElse(request.kinds(), List.of());
  }

  private static long senderOf(ChangeRequest request) {
    Fence fence = request.fence();
    return fence == null ? NO_SENDER : requireNonNullElse(fence.sender(), NO_SENDER);
  }

  /// Null if [#write] says it all.
  @Nullable Stored stored() {
    var stored =
        new Stored(new TreeMap<>(lanes.tailMap(COMMON, false)), lane(COMMON).unused(), loads);
    return stored.teams().isEmpty() && stored.unused().isEmpty() && loads.isEmpty() ? null : stored;
  }

  /// Completes what [#read] gave.
  void restore(@Nullable Stored stored, View view) {
    if (stored != null) {
      Lane common = lane(COMMON);
      lanes.put(
          COMMON, new Lane(common.barriers(), common.turn(), stored.unused(), common.addedAt()));
      lanes.putAll(stored.teams());
      loads = requireNonNullElse(stored.loads(), loads);
    }
    follow(view);
  }

  void write(WireWriter out) {
    out.writeVarint(mark);
    out.writeVarint(leapedTo);
    lane(COMMON).write(out);
  }

  static FenceTable read(WireReader in) {
    var table = new FenceTable();
    table.mark = in.readVarint();
    table.leapedTo = in.readVarint();
    table.lanes.put(COMMON, Lane.read(in));
    return table;
  }
}
