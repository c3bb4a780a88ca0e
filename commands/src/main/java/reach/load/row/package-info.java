/// What a row means in any format: which columns hold IDs, how lists split, and which IDs are
/// refused.
@NullMarked
package reach.load.row;

import org.jspecify.annotations.NullMarked;
