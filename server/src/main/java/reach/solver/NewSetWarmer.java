package reach.solver;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.manifest.GroupSets;
import reach.manifest.Regrouping;
import reach.plan.Shards;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Tally;
import reach.runtime.Timing;
import reach.sketch.Sketch;

/// Repeats some of a gateway's rounds at a set of groups that is about to serve, and drops the
/// replies. All three replicas of a new group may be on nodes that have never answered a query, so
/// no hedge would spare the first plans their cold code, caches and connections.
final class NewSetWarmer {
  /// The replies to a repeat are in no query's reservation of memory.
  private static final long MOST_REPLY_BYTES = 4 << 20;

  private final Routes routes;
  private final AtomicBoolean busy = new AtomicBoolean();

  NewSetWarmer(Routes routes) {
    this.routes = routes;
  }

  /// The same shards, unless the new set has all its replicas, and that snapshot.
  Shards repeating(Shards shards, long snapshot) {
    GroupSets sets = routes.sets();
    Regrouping regrouping = sets.regrouping();
    if (regrouping == null
        || regrouping.base() == null
        || snapshot < regrouping.base().snapshot()) {
      return shards;
    }
    GroupSet target = regrouping.target();
    int copies = routes.manifest.replicas(sets.serving().first()).size();
    if (target.groups().anyMatch(group -> routes.manifest.replicas(group).size() < copies)) {
      return shards;
    }
    return new Shards.Filter() {
      @Override
      public Shards shards() {
        return shards;
      }

      @Override
      public List<Reply> ask(List<Question> questions) {
        long before = usage().replyBytes();
        List<Reply> replies = shards.ask(questions);
        // More groups might each have room for their part of a sketch that was too large.
        if (usage().replyBytes() - before <= MOST_REPLY_BYTES
            && replies.stream()
                .flatMap(reply -> reply.sketches().stream())
                .noneMatch(Sketch.Oversized.class::isInstance)) {
          repeat(target, new Request(snapshot, questions));
        }
        return replies;
      }

      @Override
      public void addUp(Question question, boolean background, Consumer<Tally> receiver) {
        shards.addUp(question, background, receiver);
      }
    };
  }

  /// One at a time, and the caller does not wait.
  private void repeat(GroupSet set, Request round) {
    if (!busy.compareAndSet(false, true)) {
      return;
    }
    // The planner may reuse a question's arrays.
    byte[] request = round.toBytes();
    Thread.startVirtualThread(
        () -> {
          try {
            routes
                .gather(set, round.snapshot(), routes.scheduler().after(Timing.LONG_TIMEOUT))
                .ask(Request.read(request).questions());
          } catch (Refusal _) {
            // No answer depends on it.
          } finally {
            busy.set(false);
          }
        });
  }
}
