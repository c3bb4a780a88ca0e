package reach.plan;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;

/// A list of segment names from a request, with their numbers.
public final class Named {
  private static final int QUOTED_NAMES = 5;

  private final List<String> ids;
  private final Names names;
  private final int[] numbers;

  public Named(List<String> ids, Names names) {
    this.ids = ids.stream().distinct().toList();
    this.names = names;
    numbers = this.ids.stream().mapToInt(names::find).toArray();
  }

  /// The numbers of the names that the dictionary has by now, in the list's order.
  public int[] numbers() {
    for (int i = 0; i < numbers.length; i++) {
      if (numbers[i] < 0) {
        numbers[i] = names.find(ids.get(i));
      }
    }
    return Arrays.stream(numbers).filter(number -> number >= 0).toArray();
  }

  /// Refuses if any of the lists names a segment without a pair.
  static void requireKnown(SizeTable sizes, Named... lists) {
    List<String> unknown =
        Stream.of(lists).flatMap(list -> list.unknown(sizes)).distinct().toList();
    if (!unknown.isEmpty()) {
      throw lacking(Reason.UNKNOWN_SEGMENTS, "pair", unknown);
    }
  }

  /// The names that have no pair.
  Stream<String> unknown(SizeTable sizes) {
    numbers();
    return IntStream.range(0, numbers.length)
        .filter(i -> sizes.sizeOf(numbers[i]) == 0)
        .mapToObj(ids::get);
  }

  /// Refuses a request for naming segments that lack something.
  static Refusal lacking(Reason reason, String what, List<String> ids) {
    return new Refusal(
        reason,
        "the snapshot has no %s for %d of the named segments: %s%s"
            .formatted(
                what,
                ids.size(),
                ids.stream().limit(QUOTED_NAMES).collect(joining("\", \"", "\"", "\"")),
                ids.size() > QUOTED_NAMES ? ", ..." : ""),
        ids);
  }
}
