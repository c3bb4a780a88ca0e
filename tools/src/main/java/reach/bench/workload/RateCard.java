package reach.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Map;
import reach.generate.Generator;
import reach.generate.LayeredGenerator;
import reach.generate.market.Market;
import reach.generate.random.Dice;

/// The prices of a data set's segments, in thousandths of a CPM.
///
/// Each provider and each category has its own level, and each segment strays from that. So the
/// copies of an audience that other providers resell have other prices. The giants are dear, and
/// small local segments cheap. A provider's bands of one kind share a price, and so tie.
public final class RateCard {
  public static final int UNPRICED = -1;

  private static final int LEVEL = 12;
  private static final int OWN = 13;
  private static final int USUAL = 1_200;
  private static final int ROUNDED_TO = 10;
  private static final double UNPRICED_SHARE = 0.05;
  private static final Map<String, Integer> BY_SELLER =
      Map.of(
          "mass", 3_500, "geo", 2_500, "demo", 2_000, "bands", 1_500, "local", 500, "panel", 600);

  /// Some of so many slots always hold a pair.
  private static final int SURELY_LOADED = 200;

  private final LayeredGenerator data;

  /// @param data of a shape that is not classic
  public RateCard(Generator data) {
    this.data = (LayeredGenerator) data;
  }

  public int price(int segment) {
    String id = data.name(segment);
    Dice own = new Dice(data.seed(), OWN, segment);
    if (id.startsWith(Market.CUSTOMERS) || own.chance(UNPRICED_SHARE) || !isLoaded(segment)) {
      return UNPRICED;
    }
    String seller = id.substring(0, id.indexOf('/'));
    String category = id.substring(seller.length(), id.lastIndexOf('/'));
    double level =
        BY_SELLER.containsKey(seller) ? BY_SELLER.get(seller) : USUAL * factor(2, levelOf(seller));
    double stray = id.startsWith(Market.BANDS) ? 1 : factor(1.6, own) * factor(1.6, own);
    return ROUNDED_TO
        * (int) Math.round(level * factor(1.5, levelOf(category)) * stray / ROUNDED_TO);
  }

  /// A cluster passes over the price of a segment that it does not have yet.
  private boolean isLoaded(int segment) {
    return data.cells(segment) > SURELY_LOADED || data.householdsOf(segment).length > 0;
  }

  private Dice levelOf(String name) {
    return new Dice(data.seed(), LEVEL, name.hashCode());
  }

  /// From `1 / most` to `most`.
  private static double factor(double most, Dice dice) {
    return StrictMath.pow(most, 2 * dice.unit() - 1);
  }

  /// Every segment's price.
  public int[] prices() {
    int[] prices = new int[data.segments()];
    Arrays.parallelSetAll(prices, this::price);
    return prices;
  }

  /// The body of `POST /v1/details` for the priced segments from `from` up to `to`.
  public byte[] csv(int from, int to) {
    var csv = new StringBuilder("segment,cpm\n");
    for (int segment = from; segment < to; segment++) {
      int price = price(segment);
      if (price != UNPRICED) {
        csv.append(data.name(segment))
            .append(',')
            .append(BigDecimal.valueOf(price, 3))
            .append('\n');
      }
    }
    return csv.toString().getBytes(UTF_8);
  }
}
