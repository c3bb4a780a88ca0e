package reach.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Tally;

/// Every shard group, at one snapshot.
public interface Shards {
  /// [#addUp] holds no more replies than this at a time.
  int TALLIES_AT_ONCE = 6;

  int groups();

  /// One round: exactly one reply from each group, or a refusal. Several groups' sketches and
  /// counts may come merged in one reply.
  List<Reply> ask(List<Question> questions);

  /// The same for a long job, which other queries must not wait for.
  default List<Reply> askInBackground(Question question) {
    return ask(List.of(question));
  }

  /// One round that passes on tallies whose sum is the answer, however many groups there are.
  ///
  /// @param background whether it is part of a long job, which other queries must not wait for
  default void addUp(Question question, boolean background, Consumer<Tally> receiver) {
    ask(List.of(question)).forEach(reply -> receiver.accept(reply.tallies().getFirst()));
  }

  /// Some segments' exact sizes, if the solver can tell them without a round.
  default Optional<long[]> knownSizes(int[] segments) {
    return Optional.empty();
  }

  /// What the rounds so far have taken.
  Usage usage();

  /// Stands between a query and other shards.
  interface Filter extends Shards {
    Shards shards();

    @Override
    default List<Reply> askInBackground(Question question) {
      return shards().askInBackground(question);
    }

    @Override
    default int groups() {
      return shards().groups();
    }

    @Override
    default Optional<long[]> knownSizes(int[] segments) {
      return shards().knownSizes(segments);
    }

    @Override
    default Usage usage() {
      return shards().usage();
    }
  }

  record Usage(int rounds, long scannedPairs, long replyBytes) {}
}
