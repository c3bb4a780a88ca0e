package reach.cli;

import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.api.Likeness;
import reach.api.Target;

/// The options with which `plan` and `segments` keep to the segments that are like a seed.
final class LikeOptions {
  @Option(
      names = "--like",
      paramLabel = "ID",
      description = "Only segments that hold more than their share of this one's households.")
  private @Nullable String seed;

  @Option(
      names = "--min-index",
      paramLabel = "X",
      description = "With --like: at least X times their share. Default: 1 to plan, 0 to search.")
  private @Nullable BigDecimal minIndex;

  @Option(
      names = "--min-overlap",
      paramLabel = "N",
      description = "With --like: at least N of its households. Default: 100.")
  private @Nullable Integer minOverlap;

  Optional<Likeness> likeness() {
    return replacing(null);
  }

  /// @param saved has the seed and the limits for which there is no option
  Optional<Likeness> replacing(@Nullable Likeness saved) {
    Target households =
        seed != null
            ? Target.of(IdLists.decoded(List.of(seed)).getFirst())
            : saved == null ? null : saved.seed();
    if (households == null) {
      require(minIndex == null && minOverlap == null, "--min-index and --min-overlap need --like");
      return Optional.empty();
    }
    return Optional.of(
        new Likeness(
            households,
            minIndex == null && saved != null ? saved.minIndex() : minIndex,
            minOverlap == null && saved != null ? saved.minOverlap() : minOverlap));
  }
}
