package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import reach.question.Question;
import reach.sketch.HouseholdIndex;
import reach.sketch.Households;
import reach.sketch.Rows;
import reach.sketch.Sketch;

/// A sketch that gives only the degrees of some rows that a read wants. Those say exactly what the
/// rest will weigh.
record WithheldRows(Source.RowRead read, Rows sent) {
  boolean isEmpty() {
    return IntStream.range(0, sent.degrees().length).noneMatch(this::isWithheld);
  }

  private boolean isWithheld(int place) {
    return sent.isCapped(place) && sent.degrees()[place] <= read.cap();
  }

  /// The sketch's places, in the order that [Source#rows] promises and in pages of equal weight.
  ///
  /// @param listed those of the read's listed households that the sketch was asked for
  List<int[]> pages(Households listed, int maxWeight) {
    int[] order = order(listed);
    long total = weightOf(order);
    long each = Math.ceilDiv(total, Math.ceilDiv(total, maxWeight));
    List<int[]> pages = new ArrayList<>();
    long filled = 0;
    int first = 0;
    for (int i = 0; i < order.length; i++) {
      filled += weightOf(order[i]);
      if (filled >= each || i == order.length - 1 || filled + weightOf(order[i + 1]) > maxWeight) {
        pages.add(Arrays.copyOfRange(order, first, i + 1));
        first = i + 1;
        filled = 0;
      }
    }
    return pages;
  }

  private int[] order(Households listed) {
    HouseholdIndex index = new HouseholdIndex();
    IntStream.range(0, listed.size()).forEach(place -> index.add(listed, place));
    int[] listedPlaces = new int[index.size()];
    Arrays.fill(listedPlaces, -1);
    IntArrayList order = new IntArrayList();
    for (int place : sent.households().orderOn(read.arc())) {
      int rank = index.find(sent.households(), place);
      if (rank < 0) {
        order.add(place);
      } else {
        listedPlaces[rank] = place;
      }
    }
    Arrays.stream(listedPlaces).filter(place -> place >= 0).forEach(order::add);
    return order.toIntArray();
  }

  /// What these rows weigh with none withheld.
  long weightOf(int[] places) {
    return Arrays.stream(places).mapToLong(this::weightOf).sum();
  }

  private long weightOf(int place) {
    int degree = sent.degrees()[place];
    return Sketch.weightOf(degree <= read.cap() ? degree : 0, 1);
  }

  Rows sentAmong(int[] places) {
    return sent.select(Arrays.stream(places).filter(place -> !isWithheld(place)).toArray());
  }

  /// Asks for those of these rows that were withheld, if any were.
  Optional<Question> questionFor(int[] places) {
    int[] missing = Arrays.stream(places).filter(this::isWithheld).toArray();
    return missing.length == 0
        ? Optional.empty()
        : Optional.of(
            new Question.RowsOf(
                // It has nobody on an empty arc, but leads to the replicas that hold its rows.
                read.audience(),
                read.arc().withLength(0),
                sent.households().select(missing),
                read.segments(),
                read.cap(),
                (int) weightOf(missing)));
  }
}
