package reach.bench.workload;

/// The kinds of question, and how many in a hundred are of each.
public enum QueryClass {
  ALL("all", 8),
  NO_GIANTS("no-giants", 10),
  BROAD_PREFIX("broad-prefix", 12),
  NARROW_PREFIX("narrow-prefix", 10),
  LIST("list", 10),
  INCLUDE("include", 8),
  /// A region or a giant: 3% to 33% of households.
  TARGET_LARGE("target-30%", 8),
  /// One to three states: 0.4% to 10%.
  TARGET_MEDIUM("target-3%", 8),
  /// A city, or a state's households in a giant and not on a customer list: 0.05% to 1.5%.
  TARGET_SMALL("target-0.3%", 6),
  /// One of the smallest zip codes.
  TARGET_TINY("target-0.01%", 4),
  ON_TOP("on-top", 8),
  NEAR_EQUAL("near-equal", 8);

  private final String label;
  private final int percent;

  QueryClass(String label, int percent) {
    this.label = label;
    this.percent = percent;
  }

  public String label() {
    return label;
  }

  public int percent() {
    return percent;
  }
}
