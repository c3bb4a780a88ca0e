package reach.api;

/// Two counts on one snapshot, and how their households divide.
///
/// @param exact whether `both`, `onlyFirst` and `onlySecond` are
public record Overlap(
    ReachAnswer first,
    ReachAnswer second,
    long both,
    long onlyFirst,
    long onlySecond,
    boolean exact) {}
