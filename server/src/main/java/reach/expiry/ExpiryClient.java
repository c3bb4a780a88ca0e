package reach.expiry;

import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Days;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.Restore;
import reach.manifest.client.ManifestClient;
import reach.runtime.Coalescer;
import reach.runtime.Retry;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// The catalog's [Expiry] as one gateway knows it. An old copy does no harm, since the catalog
/// checks the terms of each request.
public final class ExpiryClient {
  /// How long the voters' word on the date stands at most, if this node's clock shows the same day.
  private static final Duration DATE_TRUSTED = Duration.ofSeconds(1);

  private final ManifestClient manifest;
  private final Scheduler scheduler;
  private final InstantSource clock;
  private final Function<Deadline, DateVote.Reading> agreedDay;
  private final Coalescer.Read<Expiry> reads;
  private final Coalescer.Read<VotedDate> votes;
  private volatile Expiry known = Expiry.NONE;
  private volatile VotedDate voted = new VotedDate(Days.NONE, Expiry.NONE);
  private volatile Deadline dateTrusted;
  private volatile long readNanos;

  /// @param agreedDay as [DateVote#ask]
  public ExpiryClient(
      ManifestClient manifest,
      Scheduler scheduler,
      InstantSource clock,
      Function<Deadline, DateVote.Reading> agreedDay) {
    this.manifest = manifest;
    this.scheduler = scheduler;
    this.clock = clock;
    this.agreedDay = agreedDay;
    reads = Coalescer.sharing(scheduler, "the rules of expiry", this::readNow);
    votes = Coalescer.sharing(scheduler, "the date", this::setDate);
    dateTrusted = scheduler.after(Duration.ZERO);
    readNanos = scheduler.clock().nanos();
  }

  /// As last read.
  public Expiry known() {
    return known;
  }

  /// A linearizable read.
  public Expiry read(Deadline deadline) {
    return retrying(reads, deadline);
  }

  /// The voters' date. The catalog's own is old after an outage, or if nothing has needed it, and a
  /// pair that was given that day would expire early.
  public VotedDate date(Deadline deadline) {
    return trustedDate().orElseGet(() -> retrying(votes, deadline));
  }

  private Optional<VotedDate> trustedDate() {
    boolean trusted = !dateTrusted.passed();
    return lastDate().filter(last -> trusted && last.day() == Days.at(clock.instant()));
  }

  /// The last vote, unless the catalog's date has moved since.
  private Optional<VotedDate> lastDate() {
    VotedDate last = voted;
    Expiry state = known;
    return last.state().today() == state.today()
        ? Optional.of(new VotedDate(last.day(), state))
        : Optional.empty();
  }

  /// The date for a report, if any rule depends on it. Where the voters do not tell it in time, it
  /// is the last that they told.
  Optional<VotedDate> dateForReport(Deadline deadline) {
    return dateForReport(deadline, _ -> {});
  }

  private Optional<VotedDate> dateForReport(Deadline deadline, Consumer<Refusal> onRefusal) {
    try {
      return reads.get(deadline).rules().isEmpty()
          ? Optional.empty()
          : trustedDate().or(() -> Optional.of(votes.get(deadline)));
    } catch (Refusal refusal) {
      onRefusal.accept(refusal);
      return lastDate().filter(last -> !last.state().rules().isEmpty());
    }
  }

  /// For the cluster's status.
  public List<String> warnings(Deadline deadline) {
    List<String> warnings = new ArrayList<>();
    Consumer<Refusal> onRefusal =
        refusal -> {
          if (refusal.detail().contains(DateVote.DIFFER)) {
            warnings.add(
                "Batches under a rule of expiry are refused, as %s.".formatted(refusal.detail()));
          }
        };
    dateForReport(deadline, onRefusal).ifPresent(date -> warnings.addAll(date.warnings()));
    return warnings;
  }

  /// Lets pairs expire by a date that has jumped. It must be the one that the voters show now, so a
  /// late or repeated call confirms no other.
  public void confirm(LocalDate named, ChangeRequest asked, Deadline deadline) {
    while (true) {
      VotedDate date = retrying(votes, deadline);
      if (date.day() != Days.of(named)) {
        throw new Refusal(
            Reason.CONFLICT,
            "most voters' clocks show %s in UTC, so %s is not confirmed. If they are wrong, mend them."
                .formatted(Days.dateOf(date.day()), named));
      }
      if (date.unconfirmedDays() == 0 && read(deadline).today() == date.day()) {
        return;
      }
      manifest.submitFor(asked, new Command.SetDate(date.state().today(), date.day()), deadline);
    }
  }

  /// Makes a change, and again whenever its terms turn out to be old.
  public <T> T onCurrentTerms(Supplier<T> change, Deadline deadline) {
    while (true) {
      Expiry.Terms before = known.datedTerms();
      try {
        return change.get();
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.STALE || read(deadline).datedTerms().equals(before)) {
          throw refusal;
        }
      }
    }
  }

  /// For how long something has been due and not been swept. A day that this node's clock has
  /// reached and the catalog has not counts too. It is never zero without the catalog's word.
  Duration lag(Deadline deadline) {
    try {
      return lagOf(read(deadline));
    } catch (Refusal _) {
      Duration unheard = Duration.ofNanos(scheduler.clock().nanos() - readNanos);
      return Collections.max(List.of(unheard, lagOf(known)));
    }
  }

  private Duration lagOf(Expiry last) {
    if (last.rules().isEmpty()) {
      return Duration.ZERO;
    }
    long midnightMillis = Duration.ofDays(last.today() + 1L).toMillis();
    long nowMillis = manifest.progress().timeMillis();
    return Duration.ofMillis(
        last.sweeps().stream()
            .mapToLong(sweep -> Math.max(1, nowMillis - sweep.dueMillis()))
            .reduce(
                last.today() == Days.NONE ? 0 : Math.max(0, clock.millis() - midnightMillis),
                Math::max));
  }

  private <T> T retrying(Coalescer.Read<T> read, Deadline deadline) {
    return Retry.until(
        scheduler, deadline, Retry.SOON, Reason.UNAVAILABLE::equals, () -> read.get(deadline));
  }

  /// Only this changes what is known, one call at a time, so that never goes back.
  private Expiry readNow() {
    Expiry fresh = manifest.expiry(known, scheduler.afterStall(Timing.ATTEMPT_TIMEOUT));
    known = fresh;
    readNanos = scheduler.clock().nanos();
    return fresh;
  }

  private VotedDate setDate() {
    long startNanos = scheduler.clock().nanos();
    Deadline deadline = scheduler.after(Timing.ATTEMPT_TIMEOUT);
    // Each vote follows a read, so that a slow one cannot take back a later one's date.
    for (Expiry seen = known; ; seen = reads.get(deadline)) {
      DateVote.Reading agreed = agreedDay.apply(deadline);
      // A jump is judged by a read that follows the vote, since the first rule may be new.
      Expiry state = agreed.day() == seen.today() ? seen : reads.get(deadline);
      if (state.today() != seen.today()) {
        continue;
      }
      if (agreed.day() == state.today() || needsConfirming(agreed.day(), state)) {
        var date = new VotedDate(agreed.day(), state);
        Duration left = Duration.ofMillis(Math.min(agreed.millisLeft(), DATE_TRUSTED.toMillis()));
        voted = date;
        dateTrusted = scheduler.after(left.minusNanos(scheduler.clock().nanos() - startNanos));
        return date;
      }
      manifest.submit(new Command.SetDate(state.today(), agreed.day()), deadline);
    }
  }

  /// What a restore expires by a wrong date is still in its backup.
  private boolean needsConfirming(int day, Expiry state) {
    Restore restore = manifest.layout().view().restore();
    return state.isJump(day) && (restore == null || restore.whole());
  }
}
