package reach.catalog;

/// One voter's answer to a poll.
///
/// @param last the end of its log
record Report(Standing standing, long term, Position last) {
  /// How far a voter's memory can be believed.
  enum Standing {
    /// It has caught up since it started, so it remembers all that it promised.
    CURRENT,
    /// Its disk looks whole, but may be an old one.
    WHOLE,
    /// It has never caught up on this disk.
    BLANK,
    /// It found damage, and has not caught up since.
    DAMAGED
  }
}
