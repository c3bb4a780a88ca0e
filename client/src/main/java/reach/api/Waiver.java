package reach.api;

/// Says that something in a batch which looks like a mistake is meant.
public sealed interface Waiver permits BatchOption, AllowedSegment {}
