package reach.store.engine.mend;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// What the copies of a group say.
final class Votes<T> {
  private static final int CERTAIN = 1_000;

  /// What it takes at least for a claim to be believed. The likeliest to do comes first.
  enum Quorum {
    TWO_DAMAGED_FRAMES(2),
    A_SOUND_FRAME(CERTAIN),
    ONE_DAMAGED_FRAME(1);

    private final int votes;

    Quorum(int votes) {
      this.votes = votes;
    }
  }

  private final Map<T, Integer> counts = new LinkedHashMap<>();
  private final int needed;

  Votes(Quorum quorum) {
    needed = quorum.votes;
  }

  void add(T claim, boolean certain) {
    counts.merge(claim, certain ? CERTAIN : 1, Integer::sum);
  }

  boolean believes(T claim) {
    return counts.getOrDefault(claim, 0) >= needed;
  }

  /// The best attested come last.
  List<T> believed() {
    return counts.entrySet().stream()
        .filter(each -> each.getValue() >= needed)
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }
}
