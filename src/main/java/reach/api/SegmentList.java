package reach.api;

import java.util.List;

/// The answer of `GET /v1/segments`: the largest segments that match a prefix, largest first.
///
/// @param matches how many match in all
public record SegmentList(long snapshot, long matches, List<Entry> segments) {
  public record Entry(String id, long size) {}
}
