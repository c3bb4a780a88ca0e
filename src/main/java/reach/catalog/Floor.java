package reach.catalog;

/// An upper bound on all that a voter may have promised before it started. Keeping to it has the
/// same effect as remembering.
///
/// @param term it may have followed a leader of this term, so it refuses leaders of earlier ones
/// @param spentTerm it may have voted in any term up to this one
/// @param last it may have acknowledged a log that ends here
record Floor(long term, long spentTerm, Position last) {
  /// Whether a candidate, which may be this voter, has a log that it can support.
  boolean allowsLog(Position candidateLast) {
    return candidateLast.atLeast(last);
  }

  boolean allowsVote(long candidateTerm, Position candidateLast) {
    return candidateTerm > spentTerm && allowsLog(candidateLast);
  }
}
