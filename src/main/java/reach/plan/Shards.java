package reach.plan;

import java.util.List;
import reach.question.Question;
import reach.question.Reply;

/// Every shard group, at one snapshot.
public interface Shards {
  int groups();

  /// One round: exactly one reply from each group, or a refusal.
  List<Reply> ask(List<Question> questions);

  /// What the rounds so far have taken.
  Usage usage();

  record Usage(int rounds, long scannedPairs, long replyBytes) {}
}
