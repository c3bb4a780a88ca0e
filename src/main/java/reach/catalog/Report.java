package reach.catalog;

/// One voter's answer to a poll.
///
/// @param last the end of its log
/// @param leader whether it leads in `term`
record Report(Standing standing, long term, Position last, boolean leader) {
  /// How far a voter's memory can be believed.
  enum Standing {
    /// It has caught up since it started, so it holds all that it ever promised.
    OPEN,
    /// Its disk looks whole, but may be an old one.
    RESTARTED,
    /// It has never caught up on this disk.
    BLANK,
    /// It found damage, and has not caught up since.
    DAMAGED
  }
}
