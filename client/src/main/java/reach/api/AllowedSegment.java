package reach.api;

/// Takes one segment's ID as it is written, such as `NA`, and keeps the rules on all other IDs.
public record AllowedSegment(String id) implements Waiver {
  /// The query parameter, which is repeated for each such segment.
  public static final String PARAMETER = "allow_segment";
}
