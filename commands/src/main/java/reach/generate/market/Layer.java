package reach.generate.market;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import reach.generate.random.Blur;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

/// One interest or trait: a [Population], and families that share it out.
///
/// The population is shuffled, and each family takes a stretch of the result. The shuffle can be
/// read both ways, so a household's family and a family's households each cost a few steps a pair,
/// and neither is stored. A household is in at most one family of a layer, so no pair comes twice.
///
/// A layer may be cut into *areas* of neighbouring households. Each area has families of its own,
/// which are small overall and common there.
public final class Layer implements Cells {
  private static final int SMALLEST_AREA = 16;

  /// A ranking of households that several layers of [reach.generate.market.Bands] share.
  ///
  /// @param blur how far each layer may misplace a household, as a share of the ranking
  /// @param geographic whether it ranks them by address
  public record Scale(long key, double blur, boolean geographic) {}

  /// A layer before it has segments.
  ///
  /// @param shuffled false if each family is to hold neighbours, as a place does
  /// @param scale null if the layer has a shuffle of its own
  public record Design(
      Population population,
      int areas,
      Sizes sizes,
      Variants variants,
      boolean shuffled,
      @Nullable Scale scale) {
    public Design(Population population, int areas, Sizes sizes, Variants variants) {
      this(population, areas, sizes, variants, true, null);
    }

    public int families() {
      return areas * sizes.families();
    }

    /// What it adds to the mean household's segments.
    public double degree() {
      return population.share() * sizes.filled() * variants.meanHeld();
    }
  }

  private final Population population;
  private final Sizes sizes;
  private final Variants variants;
  private final Listing listing;
  private final int firstFamily;
  private final int families;
  private final long key;
  private final int areaSize;
  private final Permutation shuffle;
  private final Blur blur;
  private final @Nullable Scale scale;

  /// How many of an area's shuffled households are in some family's stretch.
  private final int taken;

  /// @param firstFamily the listing's number for this layer's first family
  public Layer(Design design, Listing listing, int firstFamily, long key) {
    population = design.population();
    sizes = design.sizes();
    variants = design.variants();
    families = design.families();
    this.listing = listing;
    this.firstFamily = firstFamily;
    this.key = key;
    int least = design.areas() == 1 ? 1 : SMALLEST_AREA;
    areaSize = Math.max(least, Math.ceilDiv(population.size(), design.areas()));
    scale = design.scale();
    long order = scale == null ? key : scale.key();
    shuffle = design.shuffled() ? new Permutation(areaSize, order) : Permutation.IDENTITY;
    blur = scale == null ? Blur.NONE : new Blur(areaSize, scale.blur(), key);
    taken = sizes.start(sizes.families(), areaSize);
  }

  public Population population() {
    return population;
  }

  public Listing listing() {
    return listing;
  }

  public boolean isSoldByProviders() {
    return listing.shelfStarts().length > 1;
  }

  public int firstFamily() {
    return firstFamily;
  }

  public int families() {
    return families;
  }

  /// Adds the segments of the household at `position`.
  public void addSegments(int household, int position, IntArrayList out) {
    int offset = offsetOf(position);
    int family = familyAt(position / areaSize, offset);
    if (family >= 0) {
      int part = offset % variants.parts();
      int place = listing.place(firstFamily + family);
      long bits = bits(family, household);
      for (int member = 0; member < variants.count(); member++) {
        if (variants.partOf(member) == part && variants.holds(member, bits)) {
          out.add(listing.segment(place, member));
        }
      }
    }
  }

  private int offsetOf(int position) {
    return blur.apply(shuffle.apply(position % areaSize));
  }

  /// The family that holds this offset of an area's shuffled households, or -1.
  private int familyAt(int area, int offset) {
    if (offset >= taken) {
      return -1;
    }
    int rank = sizes.rankAt(offset, areaSize);
    int family = area * sizes.families() + rank;
    return offset - sizes.start(rank, areaSize) < stretch(family) ? family : -1;
  }

  private int stretch(int family) {
    return sizes.length(family % sizes.families(), areaSize, bits(family, -1));
  }

  /// The most households that one of the family's members can hold.
  public int length(int family) {
    return Math.ceilDiv(stretch(family), variants.parts());
  }

  /// Writes a member's pairs, for the part of its family's [#length] from `from` to `to`.
  public void write(int family, int member, int from, int to, PairSink sink) {
    int segment = segment(family, member);
    int area = family / sizes.families();
    int start = sizes.start(family % sizes.families(), areaSize);
    int parts = variants.parts();
    int first = start + Math.floorMod(variants.partOf(member) - start, parts);
    int end = Math.min(first + to * parts, start + stretch(family));
    for (int offset = first + from * parts; offset < end; offset += parts) {
      int household = householdAt(area, offset, family, member);
      if (household >= 0) {
        sink.add(segment, household);
      }
    }
  }

  @Override
  public long cells() {
    return (long) Math.ceilDiv(population.size(), areaSize) * takenByPart() * variants.count();
  }

  private int takenByPart() {
    return Math.ceilDiv(taken, variants.parts());
  }

  @Override
  public void write(long cell, PairSink sink) {
    int member = (int) (cell % variants.count());
    int rest = (int) (cell / variants.count());
    int area = rest / takenByPart();
    int offset = rest % takenByPart() * variants.parts() + variants.partOf(member);
    int family = familyAt(area, offset);
    int household = family < 0 ? -1 : householdAt(area, offset, family, member);
    if (household >= 0) {
      sink.add(segment(family, member), household);
    }
  }

  /// The household at this offset of an area's shuffle, or -1 if the member does not hold it.
  private int householdAt(int area, int offset, int family, int member) {
    int position = area * areaSize + shuffle.invert(blur.invert(offset));
    if (position >= population.size()) {
      return -1;
    }
    int household = population.household(position);
    return variants.holds(member, bits(family, household)) ? household : -1;
  }

  private int segment(int family, int member) {
    return listing.segment(listing.place(firstFamily + family), member);
  }

  private long bits(int family, int household) {
    return Dice.mix(key + ((long) family << 32) + household);
  }

  /// A family for the household at `position` to join later. Larger ones are likelier.
  public int drawFamily(int position, Dice dice) {
    return position / areaSize * sizes.families() + sizes.rankAt(dice.below(taken), areaSize);
  }

  /// One of the family's members. Larger ones are likelier.
  public int drawSegment(int family, Dice dice) {
    int member;
    do {
      member = dice.below(variants.count());
    } while (!variants.holds(member, dice.bits()));
    return segment(family, member);
  }

  /// The segment that a new household joins. That is `drawn`, unless the layer is one of bands:
  /// there the household has one rank, so it always joins the same band.
  public int segmentForNew(int household, int drawn) {
    if (scale == null) {
      return drawn;
    }
    int position = Math.floorMod(Dice.mix(scale.key() + household), areaSize);
    return segment(familyAt(0, offsetOf(position)), 0);
  }

  /// The position of a household in the family's area, or at worst the last one.
  public int drawPosition(int family, Dice dice) {
    int position = family / sizes.families() * areaSize + dice.below(areaSize);
    return Math.min(position, population.size() - 1);
  }
}
