package reach.store.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Detail;
import reach.change.DetailColumn;
import reach.question.Question;
import reach.question.Tally;
import reach.question.WordSieve;
import reach.store.Store;
import reach.store.details.DetailReader;

/// Answers the questions about details.
final class DetailAnswers {
  private static final int NAMES_BETWEEN_CHECKPOINTS = 1 << 16;

  private static final int PRICE_BYTES = 3;

  private DetailAnswers() {}

  /// A column for each detail, of the listed segments that this group keeps.
  static List<DetailColumn> find(
      Question.DetailsOf question, int group, Store store, long snapshot) {
    int[] own =
        Arrays.stream(question.segments())
            .filter(segment -> segment % question.groups() == group)
            .toArray();
    if (own.length == 0) {
      return List.of();
    }
    try (DetailReader details = store.details(snapshot)) {
      return Arrays.stream(Detail.values()).map(detail -> details.find(detail, own)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Tally prices(Question.PricesIn question, Store store, Scanner scanner) {
    var tally = new Tally.Builder();
    try (DetailReader details = store.details(scanner.reader.snapshot())) {
      details.forEach(
          Detail.CPM,
          question.from(),
          question.to() - 1,
          (segment, bytes, offset, length) -> {
            scanner.memory.keep(Footprints.COPIES_OF_A_TALLY * PRICE_BYTES);
            tally.add(
                segment,
                1 + Detail.thousandthsIn(Arrays.copyOfRange(bytes, offset, offset + length)));
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tally.build();
  }

  static List<RoaringBitmap> match(Question.NamesWith question, Store store, Scanner scanner) {
    var sieve = new WordSieve(question.words(), question.normalized());
    int[] seen = {0};
    try (DetailReader details = store.details(scanner.reader.snapshot())) {
      details.forEach(
          Detail.NAME,
          (segment, bytes, offset, length) -> {
            sieve.offer(segment / question.groups(), bytes, offset, length);
            if (++seen[0] % NAMES_BETWEEN_CHECKPOINTS == 0) {
              scanner.checkpoint();
              scanner.memory.keep(
                  (long) Footprints.COPIES_OF_A_TALLY
                      * question.words().size()
                      * NAMES_BETWEEN_CHECKPOINTS
                      / Byte.SIZE);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sieve.finish();
  }
}
