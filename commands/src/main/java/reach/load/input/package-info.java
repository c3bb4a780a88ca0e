/// The bytes to load, from a file or a pipe, and what their format and the user say about them.
@NullMarked
package reach.load.input;

import org.jspecify.annotations.NullMarked;
