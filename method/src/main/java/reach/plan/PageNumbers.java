package reach.plan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reach.sketch.Columns;
import reach.sketch.HouseholdIndex;
import reach.sketch.Lists;

/// Turns a page's places into a sample's numbers. For one thread.
final class PageNumbers {
  private final HouseholdIndex index;
  private @Nullable Columns lastPage;

  /// By place in the last page, the number plus one, or 0.
  private int[] numbers = {};

  private int[] fresh = {};

  PageNumbers(HouseholdIndex index) {
    this.index = index;
  }

  /// For each of the page's households, its number plus one, or 0 if it has none.
  @SuppressWarnings("ReferenceEquality") // Pages are told apart, not compared.
  int[] of(Columns page) {
    if (page != lastPage) {
      lastPage = page;
      numbers = index.findAll(page.households());
    }
    return numbers;
  }

  /// Numbers a column's households, and returns those whose numbers are `least` or more.
  int[] number(Columns page, int column, int least) {
    int[] byPlace = of(page);
    Lists columns = page.columns();
    int[] places = columns.entries();
    int from = columns.start(column);
    int[] open = new int[columns.length(column)];
    // Each loop does one thing and has no branch, so that its cache misses overlap.
    for (int i = 0; i < open.length; i++) {
      open[i] = byPlace[places[from + i]] - 1;
    }
    fresh = fresh.length <= open.length ? new int[open.length + 1] : fresh;
    int added = 0;
    for (int i = 0; i < open.length; i++) {
      fresh[added] = i;
      added += open[i] >>> 31;
    }
    for (int i = 0; i < added; i++) {
      int place = places[from + fresh[i]];
      open[fresh[i]] = index.addNew(page.households(), place);
      byPlace[place] = index.size();
    }
    return least == 0 ? open : atLeast(open, least);
  }

  private static int[] atLeast(int[] numbers, int least) {
    int count = 0;
    for (int number : numbers) {
      numbers[count] = number;
      count += (least - 1 - number) >>> 31;
    }
    return count == numbers.length ? numbers : Arrays.copyOf(numbers, count);
  }
}
