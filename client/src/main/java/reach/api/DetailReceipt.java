package reach.api;

import java.util.List;

/// The answer of `POST /v1/details`.
///
/// @param snapshot the first that has the details
/// @param rows how many the request had, with those that were passed over
/// @param unknownSegments the IDs that the cluster never had, once each. Their rows changed
///   nothing.
public record DetailReceipt(long snapshot, int rows, List<String> unknownSegments) {}
