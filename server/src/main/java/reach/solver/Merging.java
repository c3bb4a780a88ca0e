package reach.solver;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Tally;
import reach.sketch.Marked;
import reach.sketch.Sketch;

/// How a [Hub] may merge its groups' replies, so that a gateway decodes a sketch for each section
/// and not for each group. See journal/merging-at-hubs.md.
///
/// The last reply then carries all that the groups sent. The others become *receipts*, which still
/// say who answered what.
enum Merging {
  NONE,
  /// The one sketch is of the same segments' columns.
  COLUMNS,
  /// It is of rows, or there are only tallies.
  ROWS;

  /// Only a plan's rounds are merged. Other replies may be read by their group's number.
  static Merging of(List<Question> questions) {
    if (questions.isEmpty() || questions.getFirst() instanceof Question.DetailsOf) {
      return NONE;
    }
    List<Question> others = questions.stream().filter(question -> !mayGoAlong(question)).toList();
    if (others.size() != 1) {
      return others.isEmpty() ? ROWS : NONE;
    }
    return switch (others.getFirst()) {
      case Question.ColumnsOf _ -> COLUMNS;
      case Question.RowsOf _ -> ROWS;
      default -> NONE;
    };
  }

  private static boolean mayGoAlong(Question question) {
    return question instanceof Question.DetailsOf
        || question instanceof Question.Census
        || question instanceof Question.Count
        || question instanceof Question.Lengths
        || question instanceof Question.Shares
        || question instanceof Question.Overlaps
        || question instanceof Question.Bill
        || question instanceof Question.Growth;
  }

  /// Whether a reply's content has gone into a later one.
  boolean madeAReceiptOf(Reply reply) {
    return this != NONE && reply.sketches().isEmpty() && reply.tallies().isEmpty();
  }

  /// One reply for each of these. They stay apart if a sum might not fit a tally.
  List<Reply> merge(List<Reply> replies) {
    Reply last = replies.getLast();
    List<List<Tally>> tallies =
        IntStream.range(0, last.tallies().size())
            .mapToObj(place -> replies.stream().map(reply -> reply.tallies().get(place)).toList())
            .toList();
    if (this == NONE || !tallies.stream().allMatch(Merging::addUpExactly)) {
      return replies;
    }
    List<Sketch> sketches = replies.stream().flatMap(reply -> reply.sketches().stream()).toList();
    List<Reply> merged = new ArrayList<>();
    for (Reply reply : replies.subList(0, replies.size() - 1)) {
      merged.add(
          new Reply(
              reply.store(),
              reply.snapshot(),
              reply.digest(),
              reply.scannedPairs(),
              List.of(),
              List.of()));
    }
    merged.add(
        new Reply(
            last.store(),
            last.snapshot(),
            last.digest(),
            last.scannedPairs(),
            sketches.isEmpty() ? List.of() : List.of(join(sketches)),
            tallies.stream().map(Tally::sum).toList(),
            replies.stream().flatMap(reply -> reply.details().stream()).toList(),
            List.of()));
    return merged;
  }

  private Sketch join(List<Sketch> sketches) {
    if (!sketches.stream().allMatch(Marked.class::isInstance)) {
      return new Sketch.Oversized(sketches.stream().mapToLong(Sketch::weight).sum());
    }
    List<Marked> parts = sketches.stream().map(Marked.class::cast).toList();
    return this == COLUMNS ? Marked.joinColumns(parts) : Marked.mergeRows(parts);
  }

  private static boolean addUpExactly(List<Tally> parts) {
    return parts.stream().mapToLong(Merging::largestIn).sum() < Integer.MAX_VALUE;
  }

  private static long largestIn(Tally tally) {
    long[] largest = {0};
    tally.forEach((_, count) -> largest[0] = Math.max(largest[0], Math.abs((long) count)));
    return largest[0];
  }
}
