package reach.cli;

import static java.util.Objects.requireNonNull;
import static reach.base.Words.grouped;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.api.SeedCount;
import reach.api.SegmentList;

/// Segments' shares of a seed, as text.
final class SeedText {
  static final String CSV_HEADINGS = ",in_seed,index,index_low,index_high";

  private SeedText() {}

  /// A heading and then a line for each segment, each with a gap after it. All are empty if there
  /// is no seed.
  static List<String> columns(List<SegmentList.Entry> segments) {
    if (segments.stream().allMatch(each -> each.index() == null)) {
      return Collections.nCopies(segments.size() + 1, "");
    }
    List<List<String>> rows = new ArrayList<>(List.of(List.of("in seed", "index")));
    for (SegmentList.Entry each : segments) {
      String inSeed = grouped(requireNonNull(each.inSeed()));
      rows.add(
          each.indexLow() == null
              ? List.of(inSeed, figure(each.index()))
              : List.of(
                  "~" + inSeed,
                  "~%s (%s to %s)"
                      .formatted(
                          figure(each.index()),
                          figure(each.indexLow()),
                          figure(each.indexHigh()))));
    }
    return Columns.ofNumbers(rows).stream().map(line -> line + "  ").toList();
  }

  private static String figure(@Nullable Double index) {
    return String.format(Locale.ROOT, "%,.2f", requireNonNull(index));
  }

  /// The cells under [#CSV_HEADINGS], or none if there is no seed.
  static String cells(SegmentList.Entry segment) {
    return segment.index() == null
        ? ""
        : ","
            + segment.inSeed()
            + cell(segment.index())
            + cell(segment.indexLow())
            + cell(segment.indexHigh());
  }

  private static String cell(@Nullable Double index) {
    return "," + (index == null ? "" : BigDecimal.valueOf(index).toPlainString());
  }

  static String summary(SeedCount seed) {
    return "The seed has %s, and a segment like it holds at least %s of them.%s"
        .formatted(
            AnswerText.count(seed.households(), "household"),
            grouped(seed.minOverlap()),
            sampled(seed).map(" "::concat).orElse(""));
  }

  static Optional<String> sampled(SeedCount seed) {
    return seed.exact()
        ? Optional.empty()
        : Optional.of(
            "The indexes are estimated from %s of the seed's households, with 99.9%% bounds."
                .formatted(grouped(seed.sampledHouseholds())));
  }
}
