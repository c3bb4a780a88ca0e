package reach.api;

/// The distinct target households in some segments, with 99.9% bounds.
public record ReachAnswer(
    long snapshot, long reach, long reachLow, long reachHigh, boolean exact) {}
