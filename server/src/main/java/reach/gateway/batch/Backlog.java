package reach.gateway.batch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import reach.base.Clock;
import reach.base.Deadline;

/// The order in which batches that wait unread are let in, a few at a time. Not thread-safe.
///
/// The oldest goes first, unless it is stale. Its sender may then give up before it is saved, which
/// cannot be seen until it has been read, and in a plain queue every batch would meet that fate.
final class Backlog {
  static final Duration STALE_AFTER = Duration.ofSeconds(10);

  /// A turn that leaves the parser idle is taken away, at most this often.
  static final Duration IDLE_GAP = Duration.ofMillis(500);

  /// One batch's place, and then its turn.
  static final class Ticket {
    private final Deadline stale;

    private Ticket(Deadline stale) {
      this.stale = stale;
    }
  }

  private final Clock clock;
  private final int atOnce;
  private final BooleanSupplier parserIsBusy;
  private final List<Ticket> waiting = new ArrayList<>();
  private final List<Ticket> reading = new ArrayList<>();
  private Deadline gapEnds;

  Backlog(Clock clock, int atOnce, BooleanSupplier parserIsBusy) {
    this.clock = clock;
    this.atOnce = atOnce;
    this.parserIsBusy = parserIsBusy;
    gapEnds = Deadline.after(clock, Duration.ZERO);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /// The ticket must [#leave] in the end.
  Ticket join() {
    waiting.add(new Ticket(Deadline.after(clock, STALE_AFTER)));
    return waiting.getLast();
  }

  boolean tryStart(Ticket ticket) {
    Ticket next =
        waiting.stream().filter(each -> !each.stale.passed()).findFirst().orElse(waiting.getLast());
    if (!next.equals(ticket)) {
      return false;
    }
    if (reading.size() >= atOnce) {
      if (!gapEnds.passed() || parserIsBusy.getAsBoolean()) {
        return false;
      }
      reading.removeFirst();
    }
    gapEnds = Deadline.after(clock, IDLE_GAP);
    waiting.remove(ticket);
    return reading.add(ticket);
  }

  void leave(Ticket ticket) {
    waiting.remove(ticket);
    reading.remove(ticket);
  }
}
