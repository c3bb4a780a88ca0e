package reach.generate.market;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// The segments on sale, and their IDs.
///
/// A *shelf* is the segments that share `provider/category/`. Shelves are numbered in ID order and
/// the numbers on a shelf have equal length, so segment order is ID order and a prefix is a range.
public final class Market {
  public static final List<String> PROVIDERS =
      words(
          "acme alder basalt birch cobalt delta ember fjord harbor indigo juniper kestrel lumen"
              + " nimbus onyx quartz raven sable tundra umber vertex willow xenon yarrow zenith");
  public static final List<String> CATEGORIES =
      words(
          "apparel arts auto baby beauty books boats careers charity cinema cooking crafts dining"
              + " diy education energy finance fitness furniture gaming garden grocery health"
              + " housing insurance jewelry luxury music news outdoors parenting pets phones"
              + " science software sports streaming toys travel weddings");

  /// Nested places, largest first.
  public static final List<String> PLACE_SHELVES =
      List.of("geo/region/", "geo/state/", "geo/city/", "geo/zip/");

  /// Segments with up to a third of all households.
  public static final String MASS = "mass/audience/";

  /// Advertisers' customer lists.
  public static final String CUSTOMERS = "crm/customers/";

  /// Many small segments of nearly equal size.
  public static final List<String> PANELS =
      List.of("panel/autumn/", "panel/spring/", "panel/summer/", "panel/winter/");

  /// Bands of age and of income. Classic data lacks these and the next three shelves.
  public static final List<String> DEMOGRAPHICS = List.of("demo/age/", "demo/income/");

  /// Those who bought something.
  public static final String PURCHASES = "demo/purchase/";

  /// One segment: the households that have just moved in, whose rows are very short.
  public static final String NEWCOMERS = "demo/newcomers/";

  /// Small segments that are each common in a few neighbouring zip codes.
  public static final String LOCAL = "local/business/";

  /// Disjoint sets of segments, as `bands/kind/provider/`. Only some data sets have them.
  public static final String BANDS = "bands/";

  public static final String SCORES = BANDS + "score/";

  /// The kinds of [#BANDS] other than [#SCORES].
  public static final List<String> TRAIT_BANDS =
      List.of(BANDS + "age/", BANDS + "income/", BANDS + "region/", BANDS + "tenure/");

  /// An audience is sold as this many segments: near-copies, and narrower cuts of it.
  public static final int FAMILY = 8;

  /// The share of active households in each family of [#MASS].
  public static final List<Double> MASS_ODDS = List.of(0.6, 0.45, 0.3, 0.2, 0.15, 0.1);

  public static final int CUSTOMER_LISTS = 16;
  public static final int PANEL_TWINS = 1000;

  private static final int INDEX_SHIFT = 8;

  /// @param firstNumber the number in the ID of segment `start`
  record Shelf(String prefix, int start, int end, int firstNumber) {}

  private final Shelf[] shelves;
  private final byte[][] prefixBytes;
  private final Map<String, Shelf> byPrefix = new HashMap<>();

  /// The shelf of every 256th segment.
  private final short[] shelfIndex;

  /// @param sizes how many segments each shelf has, by its prefix
  public Market(SortedMap<String, Integer> sizes) {
    shelves = new Shelf[sizes.size()];
    prefixBytes = new byte[sizes.size()][];
    int start = 0;
    for (Map.Entry<String, Integer> entry : sizes.entrySet()) {
      int size = entry.getValue();
      int firstNumber = 1;
      while (9 * firstNumber < size) {
        firstNumber *= 10;
      }
      Shelf shelf = new Shelf(entry.getKey(), start, start + size, firstNumber);
      shelves[byPrefix.size()] = shelf;
      prefixBytes[byPrefix.size()] = shelf.prefix().getBytes(StandardCharsets.US_ASCII);
      byPrefix.put(shelf.prefix(), shelf);
      start += size;
    }
    shelfIndex = new short[(start >>> INDEX_SHIFT) + 1];
    for (int i = 0; i < shelves.length; i++) {
      int from = Math.ceilDiv(shelves[i].start(), 1 << INDEX_SHIFT);
      Arrays.fill(shelfIndex, from, Math.ceilDiv(shelves[i].end(), 1 << INDEX_SHIFT), (short) i);
    }
  }

  /// The size of every provider's shelf, in a map to which other shelves can be added.
  public static SortedMap<String, Integer> providerShelves(int rows) {
    SortedMap<String, Integer> sizes = new TreeMap<>();
    for (String provider : PROVIDERS) {
      for (String category : CATEGORIES) {
        sizes.put(prefix(provider, category), rows * FAMILY);
      }
    }
    return sizes;
  }

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }

  public static String prefix(String provider, String category) {
    return provider + "/" + category + "/";
  }

  public int segments() {
    return shelves[shelves.length - 1].end();
  }

  /// The first segment on the shelf with this prefix.
  public int start(String prefix) {
    Shelf shelf = byPrefix.get(prefix);
    if (shelf == null) {
      throw new IllegalArgumentException("no shelf " + prefix);
    }
    return shelf.start();
  }

  public int shelfOf(int segment) {
    int shelf = shelfIndex[segment >>> INDEX_SHIFT];
    while (segment >= shelves[shelf].end()) {
      shelf++;
    }
    return shelf;
  }

  public byte[] prefixBytes(int shelf) {
    return prefixBytes[shelf];
  }

  /// The number that ends the segment's ID.
  public int number(int shelf, int segment) {
    return shelves[shelf].firstNumber() + segment - shelves[shelf].start();
  }

  public String name(int segment) {
    int shelf = shelfOf(segment);
    return shelves[shelf].prefix() + number(shelf, segment);
  }

  /// The number of the segment with this ID, or -1.
  public int find(String id) {
    int cut = id.lastIndexOf('/') + 1;
    Shelf shelf = byPrefix.get(id.substring(0, cut));
    String digits = id.substring(cut);
    if (shelf == null
        || digits.length() != Integer.toString(shelf.firstNumber()).length()
        || !digits.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      return -1;
    }
    int segment = shelf.start() + Integer.parseInt(digits) - shelf.firstNumber();
    return segment >= shelf.start() && segment < shelf.end() ? segment : -1;
  }
}
