package reach.cli;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;
import reach.load.Progress;
import reach.load.Throttle;

/// Draws a load's progress on standard error, and erases it at the end.
final class LoadBar implements Progress, AutoCloseable {
  private static final int WIDTH = 79;
  private static final int MEGABYTE = 1_000_000;
  private static final int REDRAW_MILLIS = 200;

  private final boolean visible;
  private final AtomicLong pairs = new AtomicLong();
  private volatile @Nullable ProgressBar bar;
  private volatile @Nullable Throttle throttle;

  LoadBar(boolean visible) {
    this.visible = visible;
  }

  /// Marks the bar while the load is slowed, and says at the end if it was for long.
  void show(Throttle throttle) {
    this.throttle = throttle;
  }

  @Override
  public void start(long totalBytes) {
    erase();
    pairs.set(0);
    if (visible) {
      bar =
          new ProgressBarBuilder()
              .setInitialMax(totalBytes)
              .setUnit("MB", MEGABYTE)
              .setStyle(ProgressBarStyle.ASCII)
              .setUpdateIntervalMillis(REDRAW_MILLIS)
              .setConsumer(new DelegatingProgressBarConsumer(LoadBar::draw, WIDTH))
              .build();
    }
  }

  @Override
  public void read(long moreBytes) {
    if (bar != null) {
      bar.stepBy(moreBytes);
    }
  }

  @Override
  public void saved(long morePairs) {
    if (bar != null) {
      String pace = throttle != null && throttle.isSlowed() ? ", slowed" : "";
      bar.setExtraMessage(AnswerText.count(pairs.addAndGet(morePairs), "pair") + pace);
    }
  }

  @Override
  public void close() {
    erase();
    Optional.ofNullable(throttle).flatMap(Throttle::note).ifPresent(Terminal::note);
  }

  private void erase() {
    if (bar != null) {
      bar.close();
      draw(" ".repeat(WIDTH) + "\r");
    }
  }

  private static void draw(String line) {
    System.err.print("\r" + line);
    System.err.flush();
  }
}
