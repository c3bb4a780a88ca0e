/// Reads the rows of Parquet files, a page at a time.
@NullMarked
package reach.load.parquet;

import org.jspecify.annotations.NullMarked;
