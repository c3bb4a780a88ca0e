package reach.ops;

import static reach.base.Checks.require;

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
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.cli.Columns;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;

/// `reach digests`.
@Command(
    name = "digests",
    description = "Shows the cluster's lengths of digest or UUID, or sets the case or form of one.")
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
        description = "In hexadecimal: 32 for MD5, 36 for a UUID, 40 for SHA-1, 64 for SHA-256.")
    int length;

    @Option(
        names = "--case",
        paramLabel = "CASE",
        description = "lower or upper, to which they are folded, or as_written. Allows the length.")
    @Nullable DigestCase letterCase;

    @Option(
        names = "--form",
        paramLabel = "FORM",
        description =
            "hex, base64, base64url, base64_unpadded or base64url_unpadded, to which they are converted, or as_written.")
    @Nullable DigestForm form;

    @Option(
        names = "--force",
        description =
            "Change a case or form that is in use. Its segments must then be loaded again.")
    boolean force;

    void apply(ReachClient client) {
      require(letterCase != null || form != null, "--length needs --case or --form");
      if (form != null) {
        client.setDigestForm(length, form, force);
      }
      if (letterCase != null) {
        client.setDigestCase(length, letterCase, force);
      }
    }
  }

  @Override
  public void run() {
    try (ReachClient client = connection.open()) {
      if (change != null) {
        change.apply(client);
      }
      DigestSettings settings = client.digests();
      List<List<String>> rows = new ArrayList<>(List.of(List.of("LENGTH", "CASE", "MEANING")));
      settings.lengths().forEach(each -> rows.add(row("" + each.length(), each.letterCase())));
      rows.add(row("others", settings.otherLengths()));
      Columns.ofText(rows).forEach(spec.commandLine().getOut()::println);
      List<List<String>> forms = new ArrayList<>(List.of(List.of("LENGTH", "FORM", "MEANING")));
      DigestText.LENGTHS.forEach(each -> forms.add(row(each, settings.formOf(each).form())));
      spec.commandLine().getOut().println();
      Columns.ofText(forms).forEach(spec.commandLine().getOut()::println);
    }
  }

  private static List<String> row(int length, DigestForm form) {
    String meaning =
        form.converts()
            ? "other forms are converted to it"
            : form == DigestForm.AS_WRITTEN
                ? "two forms are two households"
                : "nothing is converted until --form is set";
    return List.of("" + length, form.label(), meaning);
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
