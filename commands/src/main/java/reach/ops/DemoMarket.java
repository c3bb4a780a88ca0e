package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/// The demo's synthetic data: five providers who resell much the same audiences, each under its own
/// IDs and prices. So the largest segments are copies of a few, as they are in real catalogs.
final class DemoMarket {
  static final int HOUSEHOLDS = 150_000;
  static final String HOMEOWNERS = "census/1";
  static final String CUSTOMERS = "crm/1";

  private static final int FIRST_NUMBER = 101;

  /// @param coverage the share of an audience that it knows
  /// @param cents its CPM for the broadest audience
  private record Provider(String prefix, double coverage, int cents) {}

  private static final List<Provider> PROVIDERS =
      List.of(
          new Provider("acme/", 0.92, 140),
          new Provider("zenith/", 0.88, 115),
          new Provider("orbit/", 0.85, 95),
          new Provider("pioneer/", 0.80, 70),
          new Provider("summit/", 0.76, 55));

  /// The broadest first.
  private static final List<String> AUDIENCES =
      """
      Media > Streaming TV viewers
      Shopping > Online shoppers
      Travel > Frequent flyers
      Auto > SUV owners
      Home > DIY enthusiasts
      Family > Parents of teenagers
      Auto > Long commuters
      Finance > Investors
      Technology > Early adopters
      Outdoors > Hikers and campers
      Auto > Hybrid owners
      Home > Smart home devices
      Auto > Lease ending soon
      Home > Solar panels
      Auto > Electric car intenders
      Sports > Cyclists
      Food > Organic groceries
      Outdoors > Electric bike riders
      Causes > Conservation donors
      Auto > Luxury car owners
      """
          .lines()
          .toList();

  private DemoMarket() {}

  /// The pairs of the households from `first` up to `end`, as a batch.
  static byte[] pairs(int first, int end) {
    var random = new SplittableRandom(first);
    var csv = new StringBuilder("segment,household\n");
    for (int household = first; household < end; household++) {
      for (String segment : segmentsOfOne(random)) {
        csv.append(segment).append(",h-").append(household).append('\n');
      }
    }
    return csv.toString().getBytes(UTF_8);
  }

  private static List<String> segmentsOfOne(SplittableRandom random) {
    List<String> segments = new ArrayList<>();
    if (random.nextDouble() < 0.65) {
      segments.add(HOMEOWNERS);
    }
    if (random.nextDouble() < 0.04) {
      segments.add(CUSTOMERS);
    }
    for (int audience = 0; audience < AUDIENCES.size(); audience++) {
      boolean belongs = random.nextDouble() < 1.2 / (audience + 4);
      for (Provider provider : PROVIDERS) {
        if (belongs && random.nextDouble() < coverage(provider, audience)) {
          segments.add(id(provider, audience));
        }
      }
    }
    return segments;
  }

  /// Each provider knows one audience in five better than the others do.
  private static double coverage(Provider provider, int audience) {
    return PROVIDERS.get(audience % PROVIDERS.size()).equals(provider) ? 0.97 : provider.coverage;
  }

  private static String id(Provider provider, int audience) {
    return provider.prefix + (FIRST_NUMBER + audience);
  }

  /// The names and prices. A narrower audience costs more.
  static byte[] rateCard() {
    var csv = new StringBuilder("segment,name,cpm\n");
    csv.append(HOMEOWNERS + ",Homeowners,\n").append(CUSTOMERS + ",Our customers,\n");
    for (int audience = 0; audience < AUDIENCES.size(); audience++) {
      for (Provider provider : PROVIDERS) {
        BigDecimal cpm = BigDecimal.valueOf(provider.cents + 10L * audience, 2);
        csv.append("%s,%s,%s\n".formatted(id(provider, audience), AUDIENCES.get(audience), cpm));
      }
    }
    return csv.toString().getBytes(UTF_8);
  }
}
