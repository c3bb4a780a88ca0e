package reach.sketch;

import static reach.base.Checks.require;

/// The settings that, with a snapshot's pairs and a query, decide an answer.
///
/// @param seed turns the circle of sampling hashes, and so selects which households are sampled
/// @param coveredHouseholds the least number of sampled households that 300 picks should cover
/// @param degreeCap a household is never capped for having this many segments or fewer
/// @param sketchPairs a pool with this many pairs or fewer is not sampled
/// @param solver the version of the picking method
public record SketchSpec(
    long seed, int coveredHouseholds, int degreeCap, int sketchPairs, int solver) {
  public static final int SOLVER_VERSION = 10;

  public static final int MAX_SKETCH_PAIRS = 4_000_000;

  private static final int MAX_COVERED = 1_000_000;

  /// The spec that every cluster starts with.
  public static final SketchSpec DEFAULT = new SketchSpec(0, 40_000, 12, 600_000, SOLVER_VERSION);

  public SketchSpec {
    within("covered_households", coveredHouseholds, 100, MAX_COVERED);
    within("degree_cap", degreeCap, 1, 4_096);
    within("sketch_pairs", sketchPairs, 1_000, MAX_SKETCH_PAIRS);
  }

  /// The same seed and settings, for another solver.
  public SketchSpec withSolver(int version) {
    return new SketchSpec(seed, coveredHouseholds, degreeCap, sketchPairs, version);
  }

  /// The same, with the largest samples that a spec may ask for.
  public SketchSpec coveringMost() {
    return new SketchSpec(seed, MAX_COVERED, degreeCap, sketchPairs, solver);
  }

  private static void within(String name, int value, int min, int max) {
    require(
        value >= min && value <= max,
        "%s must be %d to %d, got %d".formatted(name, min, max, value));
  }
}
