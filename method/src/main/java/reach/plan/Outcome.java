package reach.plan;

/// A finished plan's picks and their gains, with the size of the sketch that chose them.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Outcome(int[] picks, Counts counts, int households, int pairs) {}
