/// The routes that take rows of pairs or details, and the checks and conversions of those rows.
///
/// ## Swapped columns
///
/// A batch of about a thousand or more mostly new segments looks swapped if its households are
/// known segments, its segments are addresses or digests beside paths or words, or, past 1,000,000
/// segments, only its households have a `/`.
///
/// ## Digests
///
/// For their case, lengths are rounded down to a multiple of 4, and 156 stands for all longer ones.
/// Forms are converted even with `verbatim_ids`. Setting a case for a Base64 length, such as 44,
/// sets the form `as_written` wherever nothing was converted yet. A batch that was hashed under an
/// old setting gets 503, and an open load 409. After a change, a cluster that has erasures or was
/// restored looks up the other spellings of the digests that it folds or converts, and erases the
/// household again if one is erased.
///
/// An upgrade sets `hex` in a cluster that was founded on 0.8.0, has had no padded Base64 and no
/// erasure, and still keeps its first spec. Where an operator states the form of older data, Base64
/// with no padding is converted only if that form is unpadded, since ordinary IDs look like it.
///
/// While a form is unknown, a sample of each batch or commit is looked up in the other, and a team
/// is compared only with itself. Where both are in use, batches wait up to 3 s for that. It can
/// miss small overlaps, races between gateways and reverts, and it refuses a batch that removes one
/// form and adds the other.
@NullMarked
package reach.gateway.batch;

import org.jspecify.annotations.NullMarked;
