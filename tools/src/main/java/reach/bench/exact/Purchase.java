package reach.bench.exact;

import java.util.Arrays;
import reach.api.Billing;

/// What each household pays for the segments that were bought so far. Costs are sums of prices.
final class Purchase {
  private static final int UNREACHED = -1;

  /// What a segment would add.
  record Change(int gain, long cost) {}

  private final boolean lowest;
  private final int[] paid;
  long reach;
  long cost;

  /// All that later segments have taken off earlier ones' prices.
  long saved;

  Purchase(int households, Billing billing) {
    lowest = billing == Billing.LOWEST;
    paid = new int[households];
    Arrays.fill(paid, UNREACHED);
  }

  private boolean replaces(int price, int before) {
    return before == UNREACHED || (lowest ? price < before : price > before);
  }

  Change quote(int[] households, int price) {
    int gain = 0;
    long added = 0;
    for (int household : households) {
      int before = paid[household];
      gain += before == UNREACHED ? 1 : 0;
      added += replaces(price, before) ? price - Math.max(0, before) : 0;
    }
    return new Change(gain, added);
  }

  void buy(int[] households, int price) {
    Change change = quote(households, price);
    reach += change.gain;
    cost += change.cost;
    saved += Math.max(0, (long) price * change.gain - change.cost);
    for (int household : households) {
      paid[household] = replaces(price, paid[household]) ? price : paid[household];
    }
  }
}
