package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.runtime.Versioned;

class FeedSignsTest {
  private static final List<String> ALL = List.of("");

  private ManifestMachine machine = new ManifestMachine(Configs.of(5, 4, 3));

  @Test
  void aFeedKeepsItsNewestSignsThroughACheckpoint() {
    note("feed", IntStream.range(0, 256).mapToObj(String::valueOf).toArray(String[]::new));
    note("feed", "0", "new");
    byte[] checkpoint = machine.save();
    machine = new ManifestMachine(Configs.of(5, 4, 3));
    machine.restore(checkpoint);

    assertThat(apply(new Command.ReadFeed("feed", ALL)).signs())
        .hasSize(256)
        .startsWith("2")
        .endsWith("0", "new");
  }

  @Test
  void oneFeedTooManyIsRefusedAndDisplacesNone() {
    IntStream.range(0, 1_000).forEach(feed -> note("f" + feed, "a"));
    assertThat(note("more", "a").refused()).isEqualTo(Reason.TOO_LARGE);
    note("f0", "b");
    assertThat(apply(new Command.ReadFeed("f0", ALL)).signs()).containsExactly("a", "b");
  }

  private Outcome note(String feed, String... signs) {
    return apply(new Command.NoteFeed(feed, ALL, List.of(signs)));
  }

  private Outcome apply(Command command) {
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }
}
