/// Backing a cluster up, and restoring one. [reach.archive] has the stored form.
///
/// One gateway coordinates, and shard nodes move the data. Both run their work as [Jobs], which
/// keep nothing that matters: all that survives a crash is in the place or in the manifest, and
/// every step can be done again, or by two nodes at once. Between backups, each gateway's
/// [ErasureSaver] writes erasures to their places.
@NullMarked
package reach.backup;

import org.jspecify.annotations.NullMarked;
