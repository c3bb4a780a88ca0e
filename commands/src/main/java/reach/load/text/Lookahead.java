package reach.load.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.Iterator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Rows of which the next can be seen before it is taken. Each call may wait for a stream.
final class Lookahead {
  private final Iterator<CsvRecord> rows;
  private @Nullable CsvRecord seen;

  Lookahead(Iterator<CsvRecord> rows) {
    this.rows = rows;
  }

  boolean hasNext() {
    return seen != null || rows.hasNext();
  }

  Optional<CsvRecord> peek() {
    seen = hasNext() ? next() : null;
    return Optional.ofNullable(seen);
  }

  CsvRecord next() {
    CsvRecord row = seen == null ? rows.next() : seen;
    seen = null;
    return row;
  }
}
