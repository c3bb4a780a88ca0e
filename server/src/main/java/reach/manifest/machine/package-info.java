/// The manifest on a voter: the tables that commands change, which [ManifestMachine] guards with
/// its monitor.
@NullMarked
package reach.manifest.machine;

import org.jspecify.annotations.NullMarked;
