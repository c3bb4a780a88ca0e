package reach.stream;

/// A section's share of the stream's byte limits. They are set for all groups together, so that
/// what a solver holds does not grow with the number of groups.
///
/// @param replyBytes a reply ends with the step that takes it past this
/// @param cachedBytes how much of the newest steps a server keeps for other readers
record Shares(int replyBytes, long cachedBytes) {
  static final long REPLY_BYTES = 8 << 20;

  private static final long CACHED_BYTES = 8 << 20;

  static Shares of(Groups section, int groups) {
    return new Shares(
        (int) (REPLY_BYTES * section.size() / groups), CACHED_BYTES * section.size() / groups);
  }
}
