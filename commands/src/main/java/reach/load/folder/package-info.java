/// Finds and orders the inputs that the user's paths name, and holds a folder to its own manifests.
@NullMarked
package reach.load.folder;

import org.jspecify.annotations.NullMarked;
