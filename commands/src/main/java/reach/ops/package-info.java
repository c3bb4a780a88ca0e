/// The operator's commands, and the configuration, certificates and processes that they make.
///
/// - Secrets are written with mode 600 in folders of mode 700, and are never logged.
/// - A node's folder holds all that it needs, and can be copied anywhere.
/// - A process is signalled only if it is still the one that was started.
///
/// Each command runs on one thread.
///
/// `up` and `configure` give a new cluster's folder mode 700 even if it has other files, and refuse
/// a shared one such as `/tmp`. `up` founds only a cluster whose folder it has just made. It starts
/// drained nodes too, but not forgotten ones.
@NullMarked
package reach.ops;

import org.jspecify.annotations.NullMarked;
