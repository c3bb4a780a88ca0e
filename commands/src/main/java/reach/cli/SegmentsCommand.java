package reach.cli;

import static java.util.Objects.requireNonNullElse;
import static picocli.CommandLine.Help.Visibility.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reach.api.SearchRequest;
import reach.api.SeedCount;
import reach.api.SegmentList;
import reach.base.Words;
import reach.cli.OutputOptions.Form;
import reach.client.ReachClient;

@Command(
    name = "segments",
    description =
        "Finds segments by words in their IDs and names, and shows their sizes and prices.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class SegmentsCommand implements Callable<Integer> {
  private static final int USUAL_LIMIT = 20;
  private static final int LARGEST_PAGE = 1_000;

  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "WORD",
      description = "Up to 8. Each must occur in the ID or the name, in any case.",
      showDefaultValue = NEVER)
  private List<String> words = new ArrayList<>();

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only segments whose ID starts with this.",
      showDefaultValue = NEVER)
  private String prefix = "";

  @Mixin private LikeOptions like;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "Show the N largest, or of the highest index, up to 1,000. Default: 20, or with --csv every match, by ID.")
  private @Nullable Integer limit;

  @Option(
      names = "--after",
      paramLabel = "ID",
      description = "List in the order of IDs, from after this one. '' starts the list.")
  private @Nullable String after;

  @Mixin private PinOptions pin;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    return Terminal.run(this::search);
  }

  private int search() {
    Form form = output.form();
    var _ = IdLists.decoded(List.of(prefix, requireNonNullElse(after, "")));
    boolean all = form == Form.CSV && limit == null;
    try (ReachClient client = connection.open()) {
      var request =
          new SearchRequest(
              prefix,
              String.join(" ", IdLists.decoded(words)),
              requireNonNullElse(limit, all ? LARGEST_PAGE : USUAL_LIMIT),
              all ? requireNonNullElse(after, "") : after,
              pin.snapshot(client),
              pin.cluster,
              like.likeness().orElse(null));
      if (form == Form.JSON) {
        Terminal.json(client.segmentsJson(request));
      } else if (form == Form.CSV) {
        printCsv(client, request, all);
      } else {
        printTable(client.segments(request));
      }
    }
    return 0;
  }

  private static void printCsv(ReachClient client, SearchRequest request, boolean all) {
    SegmentList page = client.segments(request);
    SeedCount seed = page.seed();
    Terminal.result("segment,size,name,cpm" + (seed == null ? "" : SeedText.CSV_HEADINGS));
    Optional.ofNullable(seed).flatMap(SeedText::sampled).ifPresent(Terminal::note);
    while (true) {
      for (SegmentList.Entry each : page.segments()) {
        Terminal.result(
            AnswerText.cell(each.id())
                + ","
                + each.size()
                + DetailText.cells(each.name(), each.cpm())
                + SeedText.cells(each));
      }
      Optional<SearchRequest> next = request.following(page);
      // A reader such as `head` may have gone.
      if (!all || next.isEmpty() || System.out.checkError()) {
        return;
      }
      page = client.segments(next.get());
    }
  }

  private void printTable(SegmentList list) {
    List<SegmentList.Entry> shown = list.segments();
    if (!shown.isEmpty()) {
      List<List<String>> sizes = new ArrayList<>(List.of(List.of("size")));
      shown.forEach(each -> sizes.add(List.of(Words.grouped(each.size()))));
      DetailText.after(sizes, shown).forEach(Terminal::result);
      Terminal.result("");
    }
    Terminal.result(
        "Found %s with %s on snapshot %d."
            .formatted(
                AnswerText.count(list.matches(), "segment"),
                AnswerText.count(list.pairs(), "pair"),
                list.snapshot()));
    Optional.ofNullable(list.seed()).map(SeedText::summary).ifPresent(Terminal::result);
    if (list.next() != null) {
      Terminal.result(
          "For more, give the last ID to --after, and add --snapshot " + list.snapshot());
    } else if (after == null && list.matches() > shown.size()) {
      Terminal.result(
          (list.seed() == null ? "These are the largest." : "These have the highest index.")
              + " --csv lists them all.");
    }
  }
}
