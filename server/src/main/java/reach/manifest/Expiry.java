package reach.manifest;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.ExpiryRule;
import reach.base.Reason;
import reach.base.Words;
import reach.change.Days;

/// The cluster's date, its rules of expiry, and what is left to expire. It is immutable. The names
/// of these types and their fields are a stored format.
///
/// Only gateways know segments' names, so they apply the rules. Each request states the [Terms] on
/// which it was made, and is refused as `STALE` unless they still hold.
///
/// @param today the [day][Days] by which pairs expire, or `NONE` until one was needed. It follows
///   most voters' clocks, but over a [jump][#isJump] only once an operator has confirmed that.
/// @param rules in the order of their prefixes
/// @param digest of the rules, and 0 if there are none. A counter would give one number to two sets
///   of rules after the catalog had lost commits.
/// @param sweeps at most one for each rule
public record Expiry(int today, List<ExpiryRule> rules, long digest, List<Sweep> sweeps) {
  public static final Expiry NONE = new Expiry(Days.NONE, List.of(), 0, List.of());

  private static final int LONGEST_STEP_DAYS = 2;

  private static final Verdict STALE =
      Verdict.refuse(Reason.STALE, "the date, the rules of expiry or the load changed meanwhile");

  /// A pass over one rule's segments, in the order of their numbers, that removes what is due.
  ///
  /// @param day on which it began. If that has passed by its end, another follows.
  /// @param next the first segment that it has not reached
  /// @param dueMillis the catalog's time when it became due
  /// @param waiting the first segment that the shards' disks had no room for. The sweep goes back
  ///   to it instead of ending.
  /// @param position present once it has gone back, while the disks have room for a part of a
  ///   segment. The households of `next` below this position are done. From format level 9 on.
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Sweep(
      String prefix,
      int day,
      int next,
      long dueMillis,
      @Nullable Integer waiting,
      @Nullable Long position) {
    /// In place of a segment: past them all.
    public static final int END = Integer.MAX_VALUE;

    public Sweep(String prefix, int day, int next, long dueMillis) {
      this(prefix, day, next, dueMillis, null);
    }

    public Sweep(String prefix, int day, int next, long dueMillis, @Nullable Integer waiting) {
      this(prefix, day, next, dueMillis, waiting, null);
    }

    private @Nullable Integer waitingAfter(ChangeRequest.Swept step) {
      return waiting != null && waiting < next ? waiting : step.waiting();
    }
  }

  /// What a gateway went by when it made a request.
  ///
  /// @param today absent if the date played no part
  /// @param loadRows for a commit that dates its load's segments: the rows that the load had
  /// @param expired the rows that were dropped, if any. Each copy's answer must give that figure.
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Terms(
      long digest, @Nullable Integer today, @Nullable Long loadRows, @Nullable Integer expired) {
    public Terms forLoadOf(long rows) {
      return new Terms(digest, today, rows, expired);
    }

    public Terms dropping(int rows) {
      return new Terms(digest, today, loadRows, rows == 0 ? null : rows);
    }
  }

  /// Those of a request that depends on the rules alone.
  public Terms terms() {
    return new Terms(digest, null, null, null);
  }

  /// Those of one that depends on the date too.
  public Terms datedTerms() {
    return new Terms(digest, today, null, null);
  }

  /// Tells this state from any other.
  public long fingerprint() {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putInt(today).putLong(digest);
    for (Sweep each : sweeps) {
      hash.putString(each.prefix).putInt(each.day).putInt(each.next).putLong(each.dueMillis);
      if (each.waiting != null) {
        hash.putInt(each.waiting);
      }
      if (each.position != null) {
        hash.putLong(each.position);
      }
    }
    return hash.getAsLong();
  }

  /// The rules once one is set or ended.
  public List<ExpiryRule> rulesWith(ExpiryRule changed) {
    return Stream.concat(
            rules.stream().filter(rule -> !rule.prefix().equals(changed.prefix())),
            Stream.of(changed).filter(rule -> rule.days() > 0))
        .sorted(Comparator.comparing(ExpiryRule::prefix))
        .toList();
  }

  public Verdict judge(ChangeRequest request, LongUnaryOperator rowsOfLoad) {
    Terms terms = request.expiry();
    if (terms != null && !holds(terms, request, rowsOfLoad)) {
      return STALE;
    }
    return switch (request.effect()) {
      case ChangeRequest.SetRule(ExpiryRule rule)
          when rulesWith(rule).size() > ExpiryRule.MAX_RULES ->
          Verdict.refuse(
              Reason.CONFLICT,
              "a cluster has at most %s rules of expiry; end one, or cover several by a shorter prefix"
                  .formatted(Words.grouped(ExpiryRule.MAX_RULES)));
      case ChangeRequest.Swept swept when !sweeps.contains(swept.sweep()) -> STALE;
      case null, default -> Verdict.NEW;
    };
  }

  private boolean holds(Terms terms, ChangeRequest request, LongUnaryOperator rowsOfLoad) {
    return terms.digest == digest
        && (terms.today == null || terms.today == today)
        && (terms.loadRows == null
            || (request.effect() instanceof ChangeRequest.CloseLoad closing
                && terms.loadRows == rowsOfLoad.applyAsLong(closing.load())));
  }

  /// Whether a day is so far ahead that clocks may be wrong. While there is a rule, a running
  /// cluster follows the date every second, so its running time explains one day at most. Without a
  /// rule no pair is at risk.
  public boolean isJump(int day) {
    return !rules.isEmpty() && day - today > LONGEST_STEP_DAYS;
  }

  /// On another day, with a sweep for every rule.
  public Expiry on(int day, long nowMillis) {
    var next = new Expiry(day, rules, digest, sweeps);
    return next.with(
        rules.stream()
            .map(
                rule ->
                    sweepOf(rule.prefix())
                        .filter(begun -> begun.next > 0)
                        .orElseGet(() -> next.newSweep(rule.prefix(), nowMillis))));
  }

  /// With a rule set or ended. The rule that then has its segments is swept from the start.
  private Expiry withRule(ExpiryRule changed, long nowMillis) {
    List<ExpiryRule> all = rulesWith(changed);
    Optional<String> heir =
        all.stream()
            .map(ExpiryRule::prefix)
            .filter(changed.prefix()::startsWith)
            .max(Comparator.comparingInt(String::length));
    Stream<Sweep> others =
        sweepsBut(changed.prefix()).filter(sweep -> !heir.equals(Optional.of(sweep.prefix)));
    return under(all)
        .with(Stream.concat(others, heir.map(prefix -> newSweep(prefix, nowMillis)).stream()));
  }

  /// With other rules, and no sweep.
  public Expiry under(List<ExpiryRule> all) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    all.forEach(rule -> hash.putString(rule.prefix()).putInt(rule.days()));
    return new Expiry(today, all, all.isEmpty() ? 0 : hash.getAsLong(), List.of());
  }

  /// Once a request that was judged new is committed.
  public Expiry after(ChangeRequest request, long nowMillis) {
    return switch (request.effect()) {
      case ChangeRequest.SetRule(ExpiryRule rule) -> withRule(rule, nowMillis);
      case ChangeRequest.Swept swept -> advanced(swept);
      case null, default -> this;
    };
  }

  private Expiry advanced(ChangeRequest.Swept swept) {
    Sweep old = swept.sweep();
    Integer waiting = old.waitingAfter(swept);
    Long position = swept.position();
    Stream<Sweep> rest;
    if (swept.next() != Sweep.END) {
      rest =
          Stream.of(new Sweep(old.prefix, old.day, swept.next(), old.dueMillis, waiting, position));
    } else if (old.day != today) {
      rest = Stream.of(new Sweep(old.prefix, today, 0, old.dueMillis));
    } else if (waiting != null) {
      rest = Stream.of(new Sweep(old.prefix, today, waiting, old.dueMillis, waiting, position));
    } else {
      rest = Stream.of();
    }
    return with(Stream.concat(sweepsBut(old.prefix), rest));
  }

  /// Whether a sweep has done all of today's work that the disks had room for.
  public boolean onlyWaits(Sweep sweep) {
    return sweep.day == today
        && sweep.position == null
        && Objects.equals(sweep.waiting, sweep.next);
  }

  /// For the cluster's status.
  public List<String> warnings() {
    List<String> prefixes =
        sweeps.stream()
            .filter(sweep -> sweep.waiting != null || sweep.position != null)
            .map(Sweep::prefix)
            .sorted()
            .toList();
    return prefixes.isEmpty()
        ? List.of()
        : List.of(
            "Expiry waits for room on the shards' disks in some segments under %s, so pairs that are due there still count. Wait for or shorten the pin period, or add disk or shard nodes."
                .formatted(String.join(", ", prefixes)));
  }

  private Sweep newSweep(String prefix, long nowMillis) {
    return new Sweep(prefix, today, 0, sweepOf(prefix).map(Sweep::dueMillis).orElse(nowMillis));
  }

  private Optional<Sweep> sweepOf(String prefix) {
    return sweeps.stream().filter(sweep -> sweep.prefix.equals(prefix)).findAny();
  }

  private Stream<Sweep> sweepsBut(String prefix) {
    return sweeps.stream().filter(sweep -> !sweep.prefix.equals(prefix));
  }

  private Expiry with(Stream<Sweep> all) {
    return new Expiry(today, rules, digest, all.toList());
  }
}
