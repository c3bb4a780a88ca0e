package reach.store.days;

import java.util.function.IntPredicate;
import reach.change.Days;
import reach.question.Tally;

/// Counts the pairs for a [reach.question.Question.Due].
public final class DueCounter implements DaySink {
  private static final int PAIRS_A_STRETCH = 1 << 16;

  private final int lastDay;
  private final IntPredicate households;
  private final Runnable checkpoint;
  private final Tally.Builder tally = new Tally.Builder();
  private long read;
  private int current;
  private int due;

  /// @param households by number, those whose pairs are counted
  public DueCounter(int lastDay, IntPredicate households, Runnable checkpoint) {
    this.households = households;
    this.lastDay = lastDay;
    this.checkpoint = checkpoint;
  }

  @Override
  public void accept(int segment, int household, int day) {
    if (segment != current) {
      tally.add(current, due);
      current = segment;
      due = 0;
    }
    if ((day == Days.NONE || day <= lastDay) && households.test(household)) {
      due++;
    }
    if (++read % PAIRS_A_STRETCH == 0) {
      checkpoint.run();
    }
  }

  public Tally finish() {
    tally.add(current, due);
    return tally.build();
  }
}
