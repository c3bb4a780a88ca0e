/// Reads files of segment-household pairs and sends them to a cluster in batches.
///
/// IDs stay text, and a file that could be read in two ways is refused rather than guessed at.
/// Every row is checked before it is sent, since a wrong pair is hard to find again. Memory is
/// bounded by the batches in flight and the longest row, never by a file's size. Each input is read
/// in order by one thread, so what was saved of a bad one is a prefix of its rows.
///
/// A gzip, zstd or Parquet file is read through once before it is sent, so a damaged one saves none
/// of its rows. One from `zstd --long=31` takes up to 2 GiB outside the heap. An S3 object that is
/// replaced during the load is refused. If the cluster refuses a batch, or stays away for
/// `--retry-seconds`, the load stops, with the acknowledged batches saved, and perhaps those in
/// flight.
///
/// ## Signs of a failed export
///
/// With `--replace`, a compressed or Parquet file of no bytes is refused, as are a part's lone
/// `.crc` and a list that holds only a message, such as `Forbidden`. Numbered parts with a gap, or
/// with a part of no bytes, need `--allow-shrink` if the total falls by over 5% and by over half of
/// those parts' share. A writer that skips an empty part leaves the same files as a copy that lost
/// one, unless a manifest has the sizes.
///
/// ## Erasures
///
/// `erase` also exits with 1 if no household had pairs and the IDs are all addresses, or another
/// hash, where the cluster has digests. If the shards cannot count such a list in four tries,
/// addresses get a warning and exit with 0. A column of segments, or one such as `opt_out`, needs
/// `--ignore-column`.
@NullMarked
package reach.load;

import org.jspecify.annotations.NullMarked;
