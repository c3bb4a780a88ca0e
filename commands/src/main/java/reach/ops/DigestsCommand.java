package reach.ops;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.cli.Columns;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;

/// `reach digests`.
@Command(
    name = "digests",
    description = "Shows the cluster's lengths of digest or UUID, or allows one and sets its case.")
public final class DigestsCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @ArgGroup(exclusive = false)
  private @Nullable Change change;

  private static final class Change {
    @Option(
        names = "--length",
        paramLabel = "N",
        required = true,
        description = "In characters: 32 for MD5, 36 for a UUID, 40 for SHA-1, 64 for SHA-256.")
    int length;

    @Option(
        names = "--case",
        paramLabel = "CASE",
        required = true,
        description = "lower or upper, to which they are folded, or as_written.")
    DigestCase letterCase = DigestCase.LOWER;

    @Option(
        names = "--force",
        description = "Change a case that is in use. Its segments must then be loaded again.")
    boolean force;
  }

  @Override
  public void run() {
    try (ReachClient client = connection.open()) {
      if (change != null) {
        client.setDigestCase(change.length, change.letterCase, change.force);
      }
      DigestSettings settings = client.digests();
      List<List<String>> rows = new ArrayList<>(List.of(List.of("LENGTH", "CASE", "MEANING")));
      settings.lengths().forEach(each -> rows.add(row("" + each.length(), each.letterCase())));
      rows.add(row("others", settings.otherLengths()));
      Columns.ofText(rows).forEach(spec.commandLine().getOut()::println);
    }
  }

  private static List<String> row(String length, DigestCase setting) {
    String meaning =
        switch (setting) {
          case LOWER, UPPER -> "folded to " + setting.label() + " case";
          case AS_WRITTEN -> "two spellings are two households";
          case ONLY_LOWER, ONLY_UPPER -> "any other case is refused until --case is set";
          case UNKNOWN -> "refused until --case is set";
        };
    return List.of(length, setting.label(), meaning);
  }
}
