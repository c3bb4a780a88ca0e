package reach.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.generate.market.Audiences;
import reach.generate.market.Bands;
import reach.generate.market.Cells;
import reach.generate.market.Giants;
import reach.generate.market.Layer;
import reach.generate.market.Layer.Design;
import reach.generate.market.Listing;
import reach.generate.market.Market;
import reach.generate.market.PairSink;
import reach.generate.market.Profiles;
import reach.generate.market.Shape;
import reach.generate.market.Traits;
import reach.generate.market.UnrelatedAudiences;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

/// Data that can be read by household, by segment or pair by pair, at the same small cost and with
/// no table of pairs or households. It is a union of [Layer]s and of [Giants], which share no pair.
public final class LayeredGenerator extends Generator {
  private static final int LAYOUT = 1;

  /// Small data sets have fewer segments, so that the mean one keeps this many households.
  private static final int LEAST_MEAN_SIZE = 25;

  private static final int MOST_SHRINKING = 32;

  /// A category needs a family for each of its layers, and longer rows take more layers.
  private static final int DEGREE_PER_ROW = 25;

  /// For this many loaded rows, a provider's shelf has room for one more that launches later.
  private static final int ROWS_PER_LAUNCH = 8;

  /// The segments on one shelf of the market.
  ///
  /// @param index its place among its listing's shelves
  /// @param category its category's number, or -1 if it is not a provider's
  /// @param firstFamilies of each of the listing's `layers`
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and read for every segment.
  private record Shelf(
      Listing listing, int index, int category, List<Layer> layers, int[] firstFamilies) {}

  /// Where a segment's pairs come from.
  ///
  /// @param layer null if only giants can be in it
  /// @param length the cells that the layer has for it
  private record Column(
      Shelf shelf, int place, int member, @Nullable Layer layer, int family, int length) {}

  private final long pairs;
  private final List<Layer> layers = new ArrayList<>();
  private final List<Listing> categories = new ArrayList<>();
  private final Shelf[] shelves;
  private final Giants giants;
  private final int launchPlaces;

  /// For each profile, its layers' numbers times [Profiles#COUNT], plus its index in each.
  private final int[][] memberships = new int[Profiles.COUNT][];

  LayeredGenerator(Shape shape, long seed, long pairs, boolean bands) {
    Dice dice = new Dice(seed, LAYOUT, 0);
    Profiles profiles = new Profiles(households(shape, pairs), shape.meanDegree, dice);
    SortedMap<String, List<Design>> traits = Traits.design(profiles, dice);
    if (bands) {
      traits.putAll(Bands.design(profiles, shape.meanDegree, dice));
    }
    int rows = shelfRows(shape, pairs);
    int launchRows = Math.ceilDiv(rows, ROWS_PER_LAUNCH);
    SortedMap<String, Integer> sizes = Market.providerShelves(rows + launchRows);
    traits.forEach((prefix, designs) -> sizes.put(prefix, families(designs) * members(designs)));
    super(shape, seed, pairs, new Market(sizes));

    this.pairs = pairs;
    shelves = new Shelf[sizes.size()];
    launchPlaces = launchRows * Market.PROVIDERS.size();
    traits.forEach(
        (prefix, designs) -> {
          int[] start = {market().start(prefix)};
          var listing =
              new Listing(start, members(designs), families(designs), Permutation.IDENTITY);
          stock(listing, -1, designs, dice);
        });
    int families = rows * Market.PROVIDERS.size();
    for (String category : Market.CATEGORIES) {
      Permutation places = new Permutation(families, dice.bits());
      categories.add(Listing.of(market(), category, families, places));
    }
    giants = new Giants(pairs, households(), categories, dice.bits());
    double degree =
        shape.meanDegree
            - (double) giants.cells() / households()
            - traits.values().stream().flatMap(List::stream).mapToDouble(Design::degree).sum();
    List<List<Design>> audiences =
        shape.isUnrelated()
            ? new UnrelatedAudiences(shape, profiles, families).design(degree, dice)
            : new Audiences(shape, profiles, families).design(degree, dice);
    for (int category = 0; category < categories.size(); category++) {
      stock(categories.get(category), category, audiences.get(category), dice);
    }
    indexMemberships();
  }

  private static int shelfRows(Shape shape, long pairs) {
    int segmentsInRow = Market.PROVIDERS.size() * Market.CATEGORIES.size() * Market.FAMILY;
    int fewest =
        Math.max((int) shape.meanDegree / DEGREE_PER_ROW, shape.shelfRows / MOST_SHRINKING);
    return Math.clamp(pairs / LEAST_MEAN_SIZE / segmentsInRow, fewest, shape.shelfRows);
  }

  private static int families(List<Design> designs) {
    return designs.stream().mapToInt(Design::families).sum();
  }

  private static int members(List<Design> designs) {
    return designs.getFirst().variants().count();
  }

  /// Gives the designs consecutive families of a listing.
  private void stock(Listing listing, int category, List<Design> designs, Dice dice) {
    List<Layer> stocked = new ArrayList<>();
    int family = 0;
    for (Design design : designs) {
      stocked.add(new Layer(design, listing, family, dice.bits()));
      family += design.families();
    }
    layers.addAll(stocked);
    int[] firstFamilies = stocked.stream().mapToInt(Layer::firstFamily).toArray();
    for (int index = 0; index < listing.shelfStarts().length; index++) {
      shelves[market().shelfOf(listing.shelfStarts()[index])] =
          new Shelf(listing, index, category, stocked, firstFamilies);
    }
  }

  private void indexMemberships() {
    List<IntArrayList> found = Stream.generate(IntArrayList::new).limit(Profiles.COUNT).toList();
    for (int layer = 0; layer < layers.size(); layer++) {
      int[] profiles = layers.get(layer).population().profiles();
      for (int index = 0; index < profiles.length; index++) {
        found.get(profiles[index]).add(layer * Profiles.COUNT + index);
      }
    }
    Arrays.setAll(memberships, profile -> found.get(profile).toIntArray());
  }

  @Override
  public Chunks chunks(Order order, int rows) {
    return switch (order) {
      case HOUSEHOLD -> new HouseholdChunks(this, rows);
      case SEGMENT -> new SegmentChunks(this, rows);
      case SCATTERED -> {
        List<Cells> all = new ArrayList<>(layers);
        all.add(giants);
        yield new ScatteredChunks(all, Math.toIntExact(Math.ceilDiv(pairs, rows)), seed());
      }
    };
  }

  @Override
  public LiveFeed feed(Order order, int rows) {
    return new LayeredFeed(this, order, rows);
  }

  @Override
  public boolean isGiant(int household) {
    return giants.contains(household);
  }

  @Override
  public void segmentsOf(int household, IntArrayList out) {
    out.clear();
    forEachLayerOf(household, (layer, position) -> layer.addSegments(household, position, out));
    giants.addSegments(household, out);
  }

  /// Takes a layer, and a household's position in its population.
  interface LayerVisitor {
    void visit(Layer layer, int position);
  }

  void forEachLayerOf(int household, LayerVisitor visitor) {
    for (int membership : memberships[household % Profiles.COUNT]) {
      Layer layer = layers.get(membership / Profiles.COUNT);
      visitor.visit(layer, layer.population().position(household, membership % Profiles.COUNT));
    }
  }

  /// The segment's loaded households, ascending.
  public int[] householdsOf(int segment) {
    IntArrayList found = new IntArrayList();
    write(segment, 0, Integer.MAX_VALUE, (_, household) -> found.add(household));
    int[] households = found.toIntArray();
    Arrays.sort(households);
    return households;
  }

  /// How many cells the segment has. Each of its pairs is in one, and those of a place or a
  /// demographic are all full.
  public int cells(int segment) {
    Column column = column(segment);
    return column == null
        ? 0
        : column.length() + (column.shelf().category() < 0 ? 0 : giants.laps());
  }

  /// Writes the pairs in the segment's cells from `from` to `to`. Its giants all go with cell 0.
  void write(int segment, int from, int to, PairSink sink) {
    Column column = column(segment);
    if (column == null || from >= to) {
      return;
    }
    if (from == 0 && column.shelf().category() >= 0) {
      giants.write(column.shelf().category(), column.place(), column.member(), sink);
    }
    Layer layer = column.layer();
    if (layer != null) {
      layer.write(column.family(), column.member(), from, Math.min(to, column.length()), sink);
    }
  }

  /// Null for a segment that only live pairs can fill.
  private @Nullable Column column(int segment) {
    Shelf shelf = shelves[market().shelfOf(segment)];
    Listing listing = shelf.listing();
    int place = listing.placeOf(shelf.index(), segment);
    if (place >= listing.families()) {
      return null;
    }
    int member = listing.memberOf(shelf.index(), segment);
    int listed = listing.familyAt(place);
    int found = Arrays.binarySearch(shelf.firstFamilies(), listed);
    Layer layer = shelf.layers().get(found < 0 ? -found - 2 : found);
    int family = listed - layer.firstFamily();
    return family < layer.families()
        ? new Column(shelf, place, member, layer, family, layer.length(family))
        : new Column(shelf, place, member, null, 0, 0);
  }

  List<Layer> layers() {
    return layers;
  }

  /// How many places each category keeps for segments that launch later.
  int launchPlaces() {
    return launchPlaces;
  }
}
