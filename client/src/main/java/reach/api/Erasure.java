package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// Households that have been erased.
///
/// @param erasure its ID, by which to ask whether it is purged
/// @param snapshot the first without them
/// @param found how many of the distinct IDs had a pair, or null if the shards could not say. None
///   means that the list is probably not in the cluster's form of ID.
/// @param erasedBefore how many were erased already, which says nothing of their form.
/// @param inOtherEncoding how many are digests that still have pairs in Base64 and were given in
///   hexadecimal, or the reverse. It is null in place of 0. Only release 0.8.0 leaves any.
/// @param withLeadingZeros how many, of a sample of the numbers and digests that had no pair, have
///   some with zeros in front. Those are not erased. It is null in place of 0, and a replay counts
///   it anew.
/// @param savedForRestore whether every place of the cluster's backups has it, so that a restore
///   keeps the households out. It is null if there is no such place.
public record Erasure(
    String erasure,
    long snapshot,
    @Nullable Integer found,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer erasedBefore,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer inOtherEncoding,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer withLeadingZeros,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean savedForRestore) {}
