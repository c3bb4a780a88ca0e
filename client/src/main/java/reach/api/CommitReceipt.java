package reach.api;

/// A committed load.
///
/// @param snapshot the first with the new segments
/// @param pairsBefore as in [LoadSize], just before the commit
/// @param segmentsEmptied likewise
public record CommitReceipt(long snapshot, long pairsBefore, long segmentsEmptied) {}
