package reach.store.days;

import reach.change.Days;
import reach.question.Tally;

/// Counts the pairs for a [reach.question.Question.Due].
public final class DueCounter implements DaySink {
  private static final int PAIRS_A_STRETCH = 1 << 16;

  private final int lastDay;
  private final Runnable checkpoint;
  private final Tally.Builder tally = new Tally.Builder();
  private long read;
  private int current;
  private int due;

  public DueCounter(int lastDay, Runnable checkpoint) {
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
    if (day == Days.NONE || day <= lastDay) {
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
