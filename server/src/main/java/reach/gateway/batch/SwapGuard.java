package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.base.Words;
import reach.gateway.http.Limits;
import reach.plan.Names;

/// Refuses a batch that would fill the cluster's segment names with households. Names are never
/// freed, and every gateway holds them all.
///
/// It judges a sample of the rows, and only a batch that is mostly of many new segments. So batches
/// for known segments, and the launch of a few new ones, always pass. A gateway's names may lag, so
/// it keeps the sampled rows that seem new, and judges them once the names have caught up. Not
/// thread-safe.
public final class SwapGuard implements BatchCsv.Sink {
  /// A little more than the 40M segments that a gateway with 4 GiB is sized for.
  public static final int USUAL_SEGMENTS = 45_000_000;

  /// Below this, names take too little memory to refuse a batch on the look of its IDs alone.
  public static final int FEW_SEGMENTS = 1_000_000;

  /// A prime, so that rows which repeat in a pattern are sampled evenly.
  private static final int ROWS_PER_SAMPLE = 61;

  private static final int MANY_NEW_SEGMENTS = 16;

  /// As many as the sample stands for if no two rows share a segment.
  private static final int MANY_PEOPLE = (MANY_NEW_SEGMENTS - 1) * ROWS_PER_SAMPLE;

  private static final double SWAPPED_SHARE = 0.9;
  private static final String REMEDY =
      "if they are meant, add many_segments=true to the request, or --many-segments to `reach load`";

  /// An e-mail address, a digest or a UUID.
  private static final Pattern OF_A_PERSON =
      Pattern.compile("[^@/ ]+@[\\w.-]+\\.\\p{Alpha}+|[\\p{XDigit}-]{32,}");

  /// A path, or words with no digit.
  private static final Pattern NAME = Pattern.compile("[^@=]*/[^@=]*|[^@\\d]+");

  private final Names names;
  private final Scope scope;
  private final BatchCsv.Sink next;
  private final List<Row> newRows = new ArrayList<>();

  /// The segments from the first on that is sampled and looks like a person, until they are many. A
  /// sample cannot tell 20 large segments from a thousand small ones.
  private final Set<String> people = new HashSet<>();

  private int rowsToSkip;
  private int sampledRows;

  private record Row(String segment, String household) {}

  /// @param scope the only segments whose existence a refusal may reveal
  /// @param next takes every row
  public SwapGuard(Names names, Scope scope, BatchCsv.Sink next) {
    this.scope = scope;
    this.names = names;
    this.next = next;
  }

  @Override
  public void row(
      byte[] bytes,
      int segment,
      int segmentLength,
      int household,
      int householdLength,
      boolean removes) {
    if (rowsToSkip-- == 0) {
      rowsToSkip = ROWS_PER_SAMPLE - 1;
      sample(
          new String(bytes, segment, segmentLength, UTF_8),
          new String(bytes, household, householdLength, UTF_8));
    }
    if (!people.isEmpty() && people.size() < MANY_PEOPLE) {
      people.add(new String(bytes, segment, segmentLength, UTF_8));
    }
    next.row(bytes, segment, segmentLength, household, householdLength, removes);
  }

  @Override
  public void hasOpColumn() {
    next.hasOpColumn();
  }

  /// Call it after the last row, and before any name is committed.
  ///
  /// @param syncNames brings the names up to date
  public void check(Runnable syncNames) {
    if (!isMostlyNew()) {
      return;
    }
    syncNames.run();
    newRows.removeIf(row -> names.find(row.segment) >= 0);
    if (!isMostlyNew()) {
      return;
    }
    List<Row> swapped =
        newRows.stream().filter(row -> looksSwapped(row.segment, row.household)).toList();
    if (swapped.size() >= SWAPPED_SHARE * newRows.size()) {
      Row example = swapped.getFirst();
      throw new Refusal(
          Reason.MALFORMED,
          "the columns look swapped: the segments are new, and the households look like segments, as in segment %s, household %s; %s"
              .formatted(Limits.quoted(example.segment), Limits.quoted(example.household), REMEDY));
    }
    if (names.size() >= USUAL_SEGMENTS) {
      throw new Refusal(
          Reason.TOO_LARGE,
          ("the cluster has %s segments, which fill a gateway with 4 GiB, and this batch is mostly of"
                  + " new ones; check that its columns are not swapped and that gateways have room; %s")
              .formatted(Words.grouped(names.size()), REMEDY));
    }
  }

  private void sample(String segment, String household) {
    sampledRows++;
    if (names.find(segment) < 0) {
      newRows.add(new Row(segment, household));
      if (people.isEmpty() && isPersonAndName(segment, household)) {
        people.add(segment);
      }
    }
  }

  private boolean isMostlyNew() {
    return 2 * newRows.size() >= sampledRows
        && newRows.stream().map(Row::segment).distinct().count() >= MANY_NEW_SEGMENTS;
  }

  private boolean looksSwapped(String newSegment, String household) {
    // Segments and households that are both numbered share IDs by chance.
    boolean knownSegment =
        !household.chars().allMatch(Character::isDigit)
            && scope.covers(household)
            && names.find(household) >= 0;
    boolean onlyHouseholdIsPath = household.contains("/") && !newSegment.contains("/");
    return knownSegment
        || (onlyHouseholdIsPath && names.size() >= FEW_SEGMENTS)
        || (people.size() >= MANY_PEOPLE && isPersonAndName(newSegment, household));
  }

  private static boolean isPersonAndName(String segment, String household) {
    return OF_A_PERSON.matcher(segment).matches() && NAME.matcher(household).matches();
  }
}
