package reach.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.roaringbitmap.RoaringBitmap;

/// Reads a dictionary that only grows. Safe to use while names are being added.
public interface Names {
  /// How many names there are. They are numbered from 0.
  int size();

  /// The number of a name, or -1.
  int find(String name);

  String name(int segment);

  /// A name in UTF-8.
  default byte[] bytes(int segment) {
    return name(segment).getBytes(UTF_8);
  }

  /// Offers segments to a taker who wants the first few whose names follow `after`. It returns
  /// false for a name that is too late, and any that are later still may then be left out. So may
  /// those that do not follow `after`.
  default void offerInOrder(RoaringBitmap segments, byte[] after, IntPredicate taker) {
    for (int segment : segments) {
      boolean _ = taker.test(segment);
    }
  }

  /// Orders two segments by their names' UTF-8 bytes, unsigned.
  int compare(int left, int right);

  /// The segments whose name starts with any of the prefixes. The caller must not change it.
  RoaringBitmap withPrefixes(List<String> prefixes);

  /// The same, for a caller that reserves its memory.
  ///
  /// @param grown is told of the set's bytes in steps as it is made, and may wait or throw
  default RoaringBitmap withPrefixes(List<String> prefixes, LongConsumer grown) {
    RoaringBitmap found = withPrefixes(prefixes);
    grown.accept(found.getLongSizeInBytes());
    return found;
  }

  /// The prefixes that no name of a `present` segment starts with, in their order.
  default List<String> unmatchedPrefixes(List<String> prefixes, IntPredicate present) {
    return prefixes.stream()
        .filter(prefix -> withPrefixes(List.of(prefix)).stream().noneMatch(present))
        .toList();
  }

  /// The same names, but a search by prefix calls `checkpoint` every few milliseconds, and ends if
  /// that throws. With many prefixes and names a search can take seconds.
  default Names checkedBy(Runnable checkpoint) {
    return this;
  }
}
