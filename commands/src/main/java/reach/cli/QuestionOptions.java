package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.Billing;
import reach.api.Pricing;
import reach.api.Target;
import reach.api.When;
import reach.client.ReachClient;

/// The options that `plan` and `count` share.
final class QuestionOptions {
  @Option(
      names = "--all-of",
      paramLabel = "ID",
      description = "Count only households in every one of these segments.",
      showDefaultValue = NEVER)
  private List<String> allOf = new ArrayList<>();

  @Option(
      names = "--all-of-file",
      paramLabel = "FILE",
      description = "The same, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> allOfFiles = new ArrayList<>();

  @Option(
      names = "--all-of-any",
      paramLabel = "ID,ID",
      description = "Count only households in at least one of these. Each use is one condition.",
      showDefaultValue = NEVER)
  private List<String> allOfAny = new ArrayList<>();

  @Option(
      names = "--any-of",
      paramLabel = "ID",
      description = "Count only households in at least one of these segments.",
      showDefaultValue = NEVER)
  private List<String> anyOf = new ArrayList<>();

  @Option(
      names = "--any-of-file",
      paramLabel = "FILE",
      description = "The same, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> anyOfFiles = new ArrayList<>();

  @Option(
      names = {"--none-of", "--bought"},
      paramLabel = "ID",
      description = "Count no household in these segments, such as those already bought.",
      showDefaultValue = NEVER)
  private List<String> noneOf = new ArrayList<>();

  @Option(
      names = {"--none-of-file", "--bought-file"},
      paramLabel = "FILE",
      description = "The same, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> noneOfFiles = new ArrayList<>();

  @Option(
      names = "--impressions",
      paramLabel = "N",
      description = "Give the cost of showing each household this many impressions.")
  private @Nullable Integer impressions;

  @Option(
      names = "--billing",
      paramLabel = "RULE",
      description =
          "Whether a household in several segments pays their highest or lowest CPM. Default: highest.")
  private @Nullable Billing billing;

  @Mixin private PinOptions pin;

  @Option(
      names = "--min-snapshot",
      paramLabel = "N",
      description = "Answer on this snapshot or a later one.")
  private @Nullable Long minSnapshot;

  @Option(names = "--exact", description = "Count the reach exactly instead of estimating it.")
  private boolean exact;

  @Option(names = "--timeout-ms", paramLabel = "MS", description = "Give up after this long.")
  private int timeoutMs = When.NOW.timeoutMs();

  Target target(ReachClient client) {
    var lists = new IdLists(client, when(client));
    return new Target(
        lists.of(allOf, allOfFiles),
        lists.of(anyOf, anyOfFiles),
        lists.of(noneOf, noneOfFiles),
        IdLists.decoded(allOfAny).stream().map(QuestionOptions::alternatives).toList());
  }

  private static List<String> alternatives(String text) {
    List<String> ids = List.of(text.split(",", -1));
    require(!ids.contains(""), "--all-of-any has an empty ID in \"%s\"".formatted(text));
    return ids;
  }

  boolean isPriced() {
    return impressions != null || billing != null;
  }

  /// @param saved has the impressions and the billing for which there is no option
  Pricing pricing(Pricing saved) {
    return new Pricing(
        /* maxCpm= */ null,
        impressions == null ? saved.impressions() : impressions,
        billing == null ? saved.billing() : billing,
        /* budget= */ null);
  }

  When when(ReachClient client) {
    return new When(pin.snapshot(client), minSnapshot, timeoutMs, pin.cluster);
  }

  boolean exact() {
    return exact;
  }
}
