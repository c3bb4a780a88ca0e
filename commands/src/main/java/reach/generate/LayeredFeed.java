package reach.generate;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import reach.generate.market.Layer;
import reach.generate.market.Market;
import reach.generate.market.PairSink;
import reach.generate.market.Population;
import reach.generate.random.Dice;
import reach.generate.random.Zipf;

/// Live batches for a [LayeredGenerator].
///
/// In four rows of five, a loaded household joins a loaded audience, in keeping with its tastes and
/// the audience's size. That is sometimes a repeat. A tenth of the rows are new households, and a
/// tenth fill new segments, which launch under the providers' prefixes.
final class LayeredFeed implements LiveFeed {
  private static final int BATCH = 4;
  private static final int LAUNCH = 6;

  /// New households take one row in this many, and so do new segments.
  private static final int MINOR_SHARE = 10;

  /// Segments launch in waves of this many, with sizes by Zipf's law.
  private static final int WAVE = 32;

  private static final Zipf LAUNCH_RANK = new Zipf(WAVE, 1);

  /// A wave's rows, as a share of the households. Its largest segment gets a fifth of them.
  private static final double WAVE_SHARE = 0.1;

  /// In segment order, a segment grows by about one part in this many at a time.
  private static final int GROWTH = 4;

  /// A layer that is drawn gives this many pairs, since fetching it costs more than making one.
  private static final int DRAWS_PER_LAYER = 25;

  private final LayeredGenerator data;
  private final Order order;
  private final int rows;
  private final Lottery audiences;
  private final Lottery everything;

  LayeredFeed(LayeredGenerator data, Order order, int rows) {
    require(rows > 0, "a batch must have rows, got " + rows);
    this.data = data;
    this.order = order;
    this.rows = rows;
    everything = new Lottery(data.layers());
    List<Layer> sold =
        data.layers().stream().filter(Layer::isSoldByProviders).filter(l -> l.cells() > 0).toList();
    require(!sold.isEmpty(), "there are too few pairs for live batches to grow from");
    audiences = new Lottery(sold);
  }

  @Override
  public Generator data() {
    return data;
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public int householdsAfter(int batches) {
    double newRows = (double) batches * rows / MINOR_SHARE;
    return Math.toIntExact(data.households() + (long) Math.ceil(newRows / data.meanDegree()));
  }

  @Override
  public void batch(int number, PairSink sink) {
    Dice dice = new Dice(data.seed(), BATCH, number);
    LongArrayList pairs = new LongArrayList(rows);
    PairSink keep =
        (segment, household) -> {
          if (pairs.size() < rows) {
            pairs.add(pack(segment, household));
          }
        };
    addNewHouseholds(number, dice, keep);
    addLaunches(number, dice, keep);
    while (pairs.size() < rows) {
      switch (order) {
        case HOUSEHOLD -> growHousehold(dice, keep);
        case SEGMENT -> growSegment(dice, keep);
        case SCATTERED -> growLayer(dice, keep);
      }
    }
    if (order == Order.SCATTERED) {
      dice.shuffle(pairs);
    } else {
      Arrays.sort(pairs.elements(), 0, rows);
    }
    pairs.forEach((long pair) -> unpack(pair, sink));
  }

  /// Puts first whichever the order goes by.
  private long pack(int segment, int household) {
    long pair = ((long) segment << 32) | household;
    return order == Order.HOUSEHOLD ? Long.rotateLeft(pair, 32) : pair;
  }

  private void unpack(long packed, PairSink sink) {
    long pair = order == Order.HOUSEHOLD ? Long.rotateLeft(packed, 32) : packed;
    sink.add((int) (pair >>> 32), (int) pair);
  }

  /// A new household may join any segment, places included. In household order it comes whole, and
  /// otherwise over all later batches.
  private void addNewHouseholds(int batch, Dice dice, PairSink sink) {
    int end = householdsAfter(batch + 1);
    int first =
        order == Order.HOUSEHOLD ? Math.min(end - 1, householdsAfter(batch)) : data.households();
    for (int left = rows / MINOR_SHARE; left > 0; ) {
      Layer layer = everything.draw(dice);
      for (int draw = 0; draw < DRAWS_PER_LAYER && left > 0; draw++, left--) {
        int family = layer.drawFamily(dice.below(layer.population().size()), dice);
        int drawn = layer.drawSegment(family, dice);
        int household = first + dice.below(end - first);
        sink.add(layer.segmentForNew(household, drawn), household);
      }
    }
  }

  /// A new segment, and the households that it draws on.
  private record Launch(int segment, Population fans) {}

  /// The rows for new segments are numbered through all batches, and each wave takes a run of them.
  private void addLaunches(int batch, Dice dice, PairSink sink) {
    long rowsInWave = WAVE + (long) (WAVE_SHARE * data.households());
    long end = (batch + 1L) * (rows / MINOR_SHARE);
    for (long row = end - rows / MINOR_SHARE; row < end; ) {
      long wave = row / rowsInWave;
      List<Launch> launches =
          LongStream.range(wave * WAVE, (wave + 1) * WAVE).mapToObj(this::launch).toList();
      for (; row < Math.min(end, (wave + 1) * rowsInWave); row++) {
        Launch launch = launches.get(LAUNCH_RANK.draw(dice));
        sink.add(launch.segment(), launch.fans().household(dice.below(launch.fans().size())));
      }
    }
  }

  private Launch launch(long number) {
    Dice dice = new Dice(data.seed(), LAUNCH, number);
    Layer layer = audiences.draw(dice);
    int place = layer.listing().families() + dice.below(data.launchPlaces());
    return new Launch(
        layer.listing().segment(place, dice.below(Market.FAMILY)), layer.population());
  }

  private void growLayer(Dice dice, PairSink sink) {
    Layer layer = audiences.draw(dice);
    for (int draw = 0; draw < DRAWS_PER_LAYER; draw++) {
      join(layer, dice.below(layer.population().size()), dice, sink);
    }
  }

  private static void join(Layer layer, int position, Dice dice, PairSink sink) {
    int segment = layer.drawSegment(layer.drawFamily(position, dice), dice);
    sink.add(segment, layer.population().household(position));
  }

  private void growHousehold(Dice dice, PairSink sink) {
    data.forEachLayerOf(
        dice.below(data.households()),
        (layer, position) -> {
          if (layer.cells() > 0 && layer.isSoldByProviders()) {
            join(layer, position, dice, sink);
          }
        });
  }

  private void growSegment(Dice dice, PairSink sink) {
    Layer layer = audiences.draw(dice);
    int family = dice.below(layer.families());
    int segment = layer.drawSegment(family, dice);
    for (int left = Math.min(rows, 1 + layer.length(family) / GROWTH); left > 0; left--) {
      sink.add(segment, layer.population().household(layer.drawPosition(family, dice)));
    }
  }

  /// Draws layers in keeping with their cells.
  private static final class Lottery {
    private final List<Layer> layers;
    private final long[] ends;

    Lottery(List<Layer> all) {
      layers = all.stream().filter(layer -> layer.cells() > 0).toList();
      ends = layers.stream().mapToLong(Layer::cells).toArray();
      Arrays.parallelPrefix(ends, Long::sum);
    }

    Layer draw(Dice dice) {
      int found = Arrays.binarySearch(ends, (long) (dice.unit() * ends[ends.length - 1]));
      return layers.get(found < 0 ? -found - 1 : found + 1);
    }
  }
}
