package reach.store.engine.state;

/// The numbers that describe a store at one snapshot.
///
/// @param population the households with a live pair
/// @param pairs the live pairs
/// @param erased how many households have been erased
/// @param lastErasure the snapshot that erased the latest of them, or 0
/// @param imported the snapshot at which pairs were imported, or 0. No earlier one can be read.
/// @param era see [reach.store.Store#era]
public record Totals(
    long snapshot,
    long population,
    long pairs,
    int erased,
    long lastErasure,
    long imported,
    long era) {
  public static final Totals EMPTY = new Totals(0, 0, 0, 0, 0, 0, 0);

  Totals at(long later) {
    return new Totals(later, population, pairs, erased, lastErasure, imported, era);
  }

  public Totals importedAt(long later) {
    return new Totals(later, population, pairs, erased, lastErasure, later, era);
  }

  public Totals in(long newEra) {
    return new Totals(snapshot, population, pairs, erased, lastErasure, imported, newEra);
  }

  Totals plus(long gained, long addedPairs, int newlyErased) {
    return new Totals(
        snapshot,
        population + gained,
        pairs + addedPairs,
        erased + newlyErased,
        newlyErased > 0 ? snapshot : lastErasure,
        imported,
        era);
  }
}
