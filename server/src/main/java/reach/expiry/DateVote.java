package reach.expiry;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Days;
import reach.cluster.Member;
import reach.manifest.client.ManifestClient;
import reach.runtime.Coalescer;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// A voter's part in finding the date: the day that most voters' clocks show. A wrong date deletes
/// pairs, whether it is ahead or behind, so there is none while no majority agrees.
public final class DateVote {
  /// Begins the refusal if the voters that answer show several dates.
  public static final String DIFFER = "the clocks differ: ";

  private static final String OWN = "expiry.own-day";
  private static final String AGREED = "expiry.agreed-day";

  /// A [day][Days], and how long it lasts from when it was read.
  public record Reading(int day, long millisLeft) {
    static Reading at(Instant now) {
      int day = Days.at(now);
      return new Reading(day, Duration.ofDays(day + 1L).toMillis() - now.toEpochMilli());
    }
  }

  private DateVote() {}

  public static void serve(Host host, InstantSource clock) {
    host.transport().serve(OWN, (_, _) -> Versioned.write(Reading.at(clock.instant())));
    Coalescer.Read<Reading> vote =
        Coalescer.sharing(host.scheduler(), "the voters' dates", () -> count(host));
    host.transport().serve(AGREED, (_, deadline) -> Versioned.write(vote.get(deadline)));
  }

  /// Has any voter ask the others. They read their clocks after this call began.
  public static Reading ask(ManifestClient manifest, Deadline deadline) {
    return Versioned.read(manifest.askLeader(AGREED, new byte[0], deadline), Reading.class);
  }

  static Reading count(Host host) {
    Deadline deadline = host.scheduler().after(Timing.BRIEF_TIMEOUT);
    // One that is joining may not run yet, and has no say until it does.
    List<Member> voters = host.voters().get().seated();
    Map<String, Reading> votes = new ConcurrentSkipListMap<>();
    var agreed = new CompletableFuture<Reading>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Member voter : voters) {
      Consumer<byte[]> tally =
          reply -> {
            Reading vote = Versioned.read(reply, Reading.class);
            votes.put(voter.name(), vote);
            List<Reading> alike =
                votes.values().stream().filter(each -> each.day == vote.day).toList();
            if (alike.size() > voters.size() / 2) {
              agreed.complete(
                  Collections.min(alike, Comparator.comparingLong(Reading::millisLeft)));
            }
          };
      calls.add(host.transport().call(voter.rpc(), OWN, new byte[0], deadline).thenAccept(tally));
    }
    var all = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    host.scheduler().await(CompletableFuture.anyOf(agreed, all), deadline);
    if (!agreed.isDone()) {
      Map<String, LocalDate> dates = new TreeMap<>();
      votes.forEach((voter, vote) -> dates.put(voter, Days.dateOf(vote.day)));
      throw new Refusal(
          Reason.UNAVAILABLE,
          "%smost of the %d voters must agree on the date, but their clocks show only %s"
              .formatted(
                  Set.copyOf(dates.values()).size() > 1 ? DIFFER : "", voters.size(), dates));
    }
    return agreed.resultNow();
  }
}
