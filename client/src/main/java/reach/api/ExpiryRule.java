package reach.api;

/// Makes pairs expire in the segments whose IDs start with a prefix. The longest prefix wins.
///
/// @param days how many a pair counts for, its own included. In a request, 0 ends the rule.
public record ExpiryRule(String prefix, int days) {
  public static final int MAX_DAYS = 180;

  /// The most that a cluster has.
  public static final int MAX_RULES = 1_000;
}
