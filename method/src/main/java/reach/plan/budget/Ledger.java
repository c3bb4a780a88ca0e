package reach.plan.budget;

import java.util.Arrays;
import reach.api.Billing;

/// What each household of a sample pays after some picks. It needs no rows, so it prices a given
/// list of picks far more cheaply than greedy can make one.
///
/// @param paid by household, or [#UNREACHED]
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Ledger(Billing billing, int[] paid) {
  static final int UNREACHED = -1;

  /// What a column would add.
  ///
  /// @param rebilled the change in the cost of its households that are reached already
  record Quote(int gain, long rebilled) {
    long cost(int price) {
      return (long) gain * price + rebilled;
    }
  }

  static Ledger empty(Billing billing, int households) {
    int[] paid = new int[households];
    Arrays.fill(paid, UNREACHED);
    return new Ledger(billing, paid);
  }

  /// A comparison in this loop would be a branch that is hard to predict.
  Quote quote(int[] column, int price) {
    int highest = billing == Billing.HIGHEST ? -1 : 0;
    int gain = 0;
    long rebilled = 0;
    for (int household : column) {
      int before = paid[household];
      int rise = price - before;
      gain += before >>> 31;
      rebilled += rise & ((rise >> 31) ^ highest) & ~(before >> 31);
    }
    return new Quote(gain, rebilled);
  }

  void buy(int[] column, int price) {
    for (int household : column) {
      int before = paid[household];
      paid[household] = before == UNREACHED ? price : billing.of(before, price);
    }
  }
}
