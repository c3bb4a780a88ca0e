package reach.generate.market;

import reach.generate.random.Permutation;

/// Where some families are on sale: on one shelf, or on every provider's shelf for a category.
///
/// Each family has a *place*, which gives its own provider and its row on the shelves. Four of its
/// members stay with that provider, and the others go to three resellers.
public final class Listing {
  /// Which provider sells each member, counted from the family's own.
  private static final int[] SELLER = {0, 0, 0, 0, 7, 7, 12, 19};

  private final int[] shelfStarts;
  private final int members;
  private final int families;
  private final Permutation places;

  /// Families on every provider's shelf for a category.
  public static Listing of(Market market, String category, int families, Permutation places) {
    int[] starts =
        Market.PROVIDERS.stream()
            .mapToInt(provider -> market.start(Market.prefix(provider, category)))
            .toArray();
    return new Listing(starts, Market.FAMILY, families, places);
  }

  /// @param places scatters the families, so that ID order says nothing of size
  public Listing(int[] shelfStarts, int members, int families, Permutation places) {
    this.shelfStarts = shelfStarts;
    this.members = members;
    this.families = families;
    this.places = places;
  }

  /// The caller must not change the array.
  public int[] shelfStarts() {
    return shelfStarts;
  }

  public int families() {
    return families;
  }

  public int place(int family) {
    return places.apply(family);
  }

  /// Places from [#families()] up belong to no family, and are kept for new segments.
  public int segment(int place, int member) {
    int shelf = (place + SELLER[member]) % shelfStarts.length;
    return shelfStarts[shelf] + place / shelfStarts.length * members + member;
  }

  /// @param shelf the index of the segment's shelf in [#shelfStarts()]
  public int memberOf(int shelf, int segment) {
    return (segment - shelfStarts[shelf]) % members;
  }

  public int placeOf(int shelf, int segment) {
    int owner = Math.floorMod(shelf - SELLER[memberOf(shelf, segment)], shelfStarts.length);
    return (segment - shelfStarts[shelf]) / members * shelfStarts.length + owner;
  }

  public int familyAt(int place) {
    return places.invert(place);
  }
}
