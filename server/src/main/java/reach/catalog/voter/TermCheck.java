package reach.catalog.voter;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.catalog.CatalogProtocol;
import reach.cluster.Address;
import reach.rpc.Transport;
import reach.runtime.Timing;

/// Confirms for a read that this voter still leads. It asks just enough others to make a majority,
/// namely those that confirmed it last. The rest are asked only if one of those declines or is
/// late.
final class TermCheck {
  private record Answer(Address voter, boolean confirms) {}

  private final Transport transport;
  private final Duration hedgeDelay;
  private volatile List<Address> others;

  TermCheck(List<Address> others, Transport transport, Duration hedgeDelay) {
    this.others = others;
    this.transport = transport;
    this.hedgeDelay = hedgeDelay;
  }

  /// This check, or a new one if the other voters have changed.
  TermCheck among(List<Address> voters) {
    return Set.copyOf(voters).equals(Set.copyOf(others))
        ? this
        : new TermCheck(voters, transport, hedgeDelay);
  }

  /// Whether enough others to make a majority with this voter are in a term, and remember all that
  /// they promised. Then no later leader had committed anything when this call began.
  boolean majorityIsIn(long term) {
    List<Address> ranked = others;
    int needed = (ranked.size() + 1) / 2;
    var answers = new LinkedBlockingQueue<Answer>();
    var confirmed = new ArrayList<Address>();
    ask(ranked.subList(0, needed), term, answers);
    try {
      boolean askedAll = false;
      for (int heard = 0; confirmed.size() < needed && heard < ranked.size(); ) {
        Answer answer = askedAll ? answers.take() : answers.poll(hedgeDelay.toNanos(), NANOSECONDS);
        heard += answer == null ? 0 : 1;
        if (answer != null && answer.confirms) {
          confirmed.add(answer.voter);
        } else if (!askedAll) {
          askedAll = true;
          ask(ranked.subList(needed, ranked.size()), term, answers);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    others = Stream.concat(confirmed.stream(), ranked.stream()).distinct().toList();
    return confirmed.size() >= needed;
  }

  /// Each call ends by its deadline, and so gives an answer.
  private void ask(List<Address> voters, long term, BlockingQueue<Answer> answers) {
    Deadline deadline = Deadline.after(Timing.QUICK_TIMEOUT);
    for (Address voter : voters) {
      var _ =
          transport
              .call(voter, CatalogProtocol.TERM, new byte[0], deadline)
              .thenApply(reply -> CatalogProtocol.decodeNumber(reply) == term)
              .exceptionally(_ -> false)
              .thenAccept(confirms -> answers.add(new Answer(voter, confirms)));
    }
  }
}
