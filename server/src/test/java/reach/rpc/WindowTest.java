package reach.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A sender that always has more, on a model of a link with an endless buffer.
class WindowTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1_000 * MILLI;

  private record Answer(long probe, long at) {}

  private final Window window = new Window(0);
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private long now;
  private long busyUntil;
  private long sentBytes;
  private long longestQueue;
  private long probes;
  private boolean echoes = true;

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 80", "20, 0", "20, 80", "1000, 0", "1000, 80"})
  void aLinkIsKeptFullBehindAShortQueue(long megabits, long roundTripMillis) {
    send(megabits, roundTripMillis, 3);
    send(megabits, roundTripMillis, 10);

    assertThat(sentBytes).isGreaterThan(megabits * 125_000 * 10 * 95 / 100);
    assertThat(longestQueue).isLessThan(300 * MILLI);
  }

  @Test
  void theAnswersOfRelease080ServeAsWell() {
    echoes = false;
    aLinkIsKeptFullBehindAShortQueue(20, 80);
  }

  @Test
  void theWindowFollowsALinkThatSlowsAndRecovers() {
    send(100, 1, 3);
    send(2, 1, 10);
    send(2, 1, 5);
    assertThat(longestQueue).isLessThan(300 * MILLI);

    send(100, 1, 2);
    assertThat(sentBytes).isGreaterThan(20_000_000);
  }

  @Test
  void aDelayThatIsNotOfItsMakingDoesNotKeepItShut() {
    send(100, 1, 3);
    send(100, 400, 30);
    send(100, 400, 5);

    assertThat(sentBytes).isGreaterThan(50_000_000);
  }

  @Test
  void aFastLinkIsSeldomProbed() {
    send(1000, 0, 1);
    send(1000, 0, 1);

    assertThat(sentBytes / probes).isGreaterThan(1 << 20);
  }

  @Test
  void aLostAnswerIsMadeGoodByTheNext() {
    window.sent(1 << 20);
    long _ = window.probe(0);
    assertThat(window.isOpen()).isFalse();

    window.answered(window.probe(0), MILLI);

    assertThat(window.isOpen()).isTrue();
  }

  private void send(long megabits, long roundTripMillis, int seconds) {
    sentBytes = 0;
    longestQueue = 0;
    probes = 0;
    for (long end = now + seconds * SECOND; now < end; ) {
      window.age(now);
      busyUntil = Math.max(busyUntil, now);
      if (window.isProbeDue() || !window.wasProbed()) {
        probes++;
        answers.add(new Answer(window.probe(now), busyUntil + roundTripMillis * MILLI));
      } else if (window.isOpen()) {
        int piece = window.pieceBytes();
        window.sent(piece);
        sentBytes += piece;
        busyUntil += piece * 8_000L / megabits;
        longestQueue = Math.max(longestQueue, busyUntil - now);
      } else {
        Answer next = answers.remove();
        now = Math.max(now, next.at);
        window.answered(echoes ? next.probe : 0, now);
      }
    }
  }
}
