package reach.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reach.api.DetailReceipt;
import reach.api.When;
import reach.base.Refusal;
import reach.client.FileErrors;
import reach.client.ReachClient;
import reach.load.text.RateCard;

@Command(
    name = "describe",
    description = "Sets segments' names and prices. Needs a producer's token.",
    footer = "%nAn absent column keeps its values, and an empty cell clears one.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class DescribeCommand implements Callable<Integer> {
  private static final int BAD_ROWS_SHOWN = 20;
  private static final int UNKNOWN_SHOWN = 10;

  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "FILE",
      description =
          "CSV with the column segment and one or both of name and cpm, or - for standard input.")
  private Path file;

  @Mixin private RateCard.Options options = new RateCard.Options();

  private final List<String> firstUnknown = new ArrayList<>();
  private long unknown;
  private long rows;
  private long snapshot;

  /// The whole file is checked before any of it is sent. It may be a pipe, so its parts wait in a
  /// temporary file.
  @Override
  public Integer call() {
    return Terminal.run(
        () -> {
          try (ReachClient client = connection.open();
              var parts = new DetailParts()) {
            return read(parts, client) ? send(parts, client) : Terminal.FAILED;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private boolean read(DetailParts parts, ReachClient client) {
    boolean piped = file.toString().equals("-");
    String name = piped ? "standard input" : file.toString();
    List<Refusal.BadRow> bad;
    try (InputStream in = piped ? System.in : Files.newInputStream(file)) {
      bad =
          RateCard.read(
              in,
              options,
              new IdLists(client, When.NOW)::hasHad,
              note -> Terminal.note(name + ": " + note),
              parts::add);
    } catch (IOException e) {
      throw FileErrors.cannotRead(name, e);
    }
    bad.stream()
        .limit(BAD_ROWS_SHOWN)
        .forEach(
            row -> Terminal.error("%s, line %d: %s".formatted(name, row.line(), row.detail())));
    if (!bad.isEmpty()) {
      Terminal.error(
          (bad.size() > BAD_ROWS_SHOWN ? "more rows are bad; " : "") + "nothing was changed");
    }
    return bad.isEmpty();
  }

  private int send(DetailParts parts, ReachClient client) throws IOException {
    try {
      parts.forEach(csv -> note(client.describe(csv)));
    } catch (Refusal refusal) {
      if (rows == 0 && !refusal.inDoubt()) {
        throw refusal;
      }
      Terminal.error(
          "%s. Stopped after %s; a request that got no answer may have taken effect too. Repeat the command to finish."
              .formatted(refusal.detail(), AnswerText.count(rows, "row")));
      return Terminal.FAILED;
    }
    Terminal.result(
        rows == 0
            ? "The file has no rows, so nothing was changed."
            : "Sent %s. Snapshot %d has the details."
                .formatted(AnswerText.count(rows, "row"), snapshot));
    if (unknown > 0) {
      Terminal.result(
          "Passed over %s, which the cluster never had: \"%s\"%s"
              .formatted(
                  AnswerText.count(unknown, "unknown segment"),
                  String.join("\", \"", firstUnknown),
                  unknown > UNKNOWN_SHOWN ? ", ..." : ""));
    }
    return 0;
  }

  private void note(DetailReceipt receipt) {
    rows += receipt.rows();
    snapshot = receipt.snapshot();
    unknown += receipt.unknownSegments().size();
    receipt.unknownSegments().stream()
        .limit(UNKNOWN_SHOWN - firstUnknown.size())
        .forEach(firstUnknown::add);
  }
}
