package reach.question;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import reach.api.Billing;
import reach.sketch.Arc;

class ChargesTest {
  private static final int[] PRICES = {999_999, 250_000, 1_000_000};
  private static final int GROUPS = 3;
  private static final long IN_A_GROUP = 100_000;

  /// Every household is in all three segments.
  private static Charges.Sums sums(Billing billing) {
    long[] byLabel = new long[Charges.LABELS_PER_STEP * PRICES.length];
    for (int group = 0; group < GROUPS; group++) {
      var charges =
          new Charges(
              new Question.Bill(
                  Audience.EVERYONE, new int[] {7, 8, 9}, PRICES, billing, Arc.whole(1)));
      for (int household = 0; household < IN_A_GROUP; household++) {
        int _ = charges.add(2, charges.add(1, charges.add(0, -1)));
      }
      charges.toTally().forEach((label, count) -> byLabel[label] += count);
    }
    return new Charges.Sums(byLabel, PRICES);
  }

  @Test
  void costsThatOutgrowAnIntAddUpExactlyOverGroups() {
    long all = GROUPS * IN_A_GROUP;
    Charges.Sums sums = sums(Billing.HIGHEST);
    assertThat(sums.households()).containsExactly(all, 0, 0);
    assertThat(sums.costs()).containsExactly(0, all * 999_999, all * 999_999, all * 1_000_000);
  }

  @Test
  void aCheaperSegmentLowersTheCostUnderLowestBilling() {
    long all = GROUPS * IN_A_GROUP;
    Charges.Sums sums = sums(Billing.LOWEST);
    assertThat(sums.costs()).containsExactly(0, all * 999_999, all * 250_000, all * 250_000);
    assertThat(sums.squares()[3]).isCloseTo(6.25e10 * (double) all, withinPercentage(1));
  }
}
