/// Turns a blueprint into nodes' folders, and those into processes on this machine.
@NullMarked
package reach.ops.deploy;

import org.jspecify.annotations.NullMarked;
