/// Reads the rows of delimited text and of JSON Lines.
@NullMarked
package reach.load.text;

import org.jspecify.annotations.NullMarked;
