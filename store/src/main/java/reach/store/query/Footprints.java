package reach.store.query;

import reach.question.Audience;
import reach.question.Question;
import reach.question.Segments;

/// The heap that questions take for what they list. What grows with the store's households or pairs
/// is reserved where it is made.
final class Footprints {
  /// A unit of a sketch's weight is collected in a growing list, copied out, perhaps transposed,
  /// and written to a growing buffer that is copied too.
  static final int BYTES_A_WEIGHT = 20;

  /// A tally is written to a growing buffer and copied out, and then so is its reply.
  static final int COPIES_OF_A_TALLY = 4;

  /// A listed segment is in a few arrays, and in a hash table that is a fifth full at least.
  static final int BYTES_A_SEGMENT = 56;

  /// A label is counted in an int, and then takes up to 4 bytes of a tally.
  private static final int BYTES_A_LABEL = 12;

  /// A listed household is an object, and is in a few collections.
  private static final int BYTES_A_HOUSEHOLD = 96;

  /// A segment's details are read, and then copied to the reply.
  private static final int BYTES_OF_DETAILS = 512;

  private Footprints() {}

  static long of(Question question) {
    return of(question.audience())
        + (long) BYTES_A_HOUSEHOLD * question.listed().size()
        + switch (question) {
          case Question.ColumnsOf columns -> of(columns.segments());
          case Question.RowsOf rows -> of(rows.guide().picks()) + of(rows.segments());
          case Question.Count count -> of(count.segments());
          case Question.Lengths lengths -> of(lengths.segments());
          case Question.Overlaps overlaps -> of(overlaps.segments());
          case Question.Bill bill -> of(bill.segments());
          case Question.Growth growth -> of(growth.segments());
          case Question.Held held -> of(held.segments());
          case Question.PastPairs past -> of(past.segments());
          case Question.Staged staged -> of(staged.expiring());
          case Question.Due due -> of(due.segments());
          // With no draft, the racers are in arrays alone.
          case Question.Shares shares ->
              (long) BYTES_A_LABEL * shares.labels()
                  + (long) shares.racers()
                      * (shares.draft().length == 0 ? 3 * Integer.BYTES : BYTES_A_SEGMENT);
          case Question.DetailsOf details ->
              (long) BYTES_OF_DETAILS * details.segments().length / Math.max(1, details.groups());
          case Question.Census _,
              Question.Known _,
              Question.Erased _,
              Question.Turnover _,
              Question.PricesIn _,
              Question.NamesWith _ ->
              0;
        };
  }

  /// Each clause is copied to be sorted, and to be a key.
  private static long of(Audience audience) {
    long segments = (long) audience.allOf().length + audience.noneOf().length;
    for (int[] clause : audience.anyOf()) {
      segments += clause.length;
    }
    return 4 * Integer.BYTES * segments;
  }

  private static long of(int[] segments) {
    return (long) BYTES_A_SEGMENT * segments.length;
  }

  /// A pool may be unpacked to a bit for each number.
  private static long of(Segments segments) {
    return switch (segments) {
      case Segments.Ranked(int[] numbers) -> of(numbers);
      case Segments.Pool(var pool) ->
          pool.isEmpty() ? 0 : pool.getLongSizeInBytes() + pool.last() / Byte.SIZE;
      case Segments.All() -> 0;
    };
  }
}
