/// Reads the rows of delimited text and of JSON Lines.
///
/// A comma, tab, semicolon or `|` separates cells. A row may have 1,048,576 characters, or 64 times
/// that with a list. Empty rows, repeats of the header and up to 30 lines of title are skipped. A
/// household is stray if it is unlike those in the first 64 KiB.
///
/// A last line with no line end is always refused in text that replaces segments. In text that
/// erases, deletes or ends in a removal it is refused unless the IDs have one length, since a cut
/// ID would take out another's pairs. In text that only adds, it is refused if its household is
/// shorter than the 100 or more before it, which have one length.
///
/// ## Files of segments
///
/// Where a segment has exactly the spelling of a quoted or padded ID, `delete` and `revert` need
/// `--verbatim-ids`. They refuse other columns than `size`, `name` and `cpm`. A database's escaped
/// ID stands for the plain one, and is refused if both exist. A line such as `Autos|Used`, where
/// `Autos` is a segment, may be a row of an ID and its name, so it is refused if no line of the
/// file is an ID as it stands.
///
/// ## Rate cards
///
/// A name is trimmed only if the header has spaces too, and a mark of a missing value is refused. A
/// segment's rows must agree if a column is ignored. A quoted cell whose lines look like rows is
/// refused if it could hide a known segment's row, or shift a detail.
@NullMarked
package reach.load.text;

import org.jspecify.annotations.NullMarked;
