package reach.load.row;

import java.util.List;

/// Where a format's reader puts what it finds.
public interface RowSink {
  /// Ends a reader whose batches can no longer be saved.
  final class Stopped extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /// Drops everything.
  RowSink NONE =
      new RowSink() {
        @Override
        public void atLine(long line) {}

        @Override
        public void atRow(long row) {}

        @Override
        public void row(String household, List<String> segments, RowChange change) {}

        @Override
        public void flush() {}

        @Override
        public void note(String text) {}

        @Override
        public void progress(long bytes) {}

        @Override
        public ListSigns listSigns() {
          return new ListSigns();
        }
      };

  /// Says which line of text is being read, counting from 1, for any failure that follows.
  void atLine(long line);

  /// The same for a format that has rows and no lines.
  void atRow(long row);

  /// Takes a row whole or, if an ID is bad, throws [reach.load.input.BadInput] and takes none of
  /// it.
  void row(String household, List<String> segments, RowChange change);

  /// Sends the rows that it has taken, since the next may be long in coming.
  void flush();

  /// Tells the user how something unusual was read.
  void note(String text);

  /// Says how many bytes of the input, as it is stored, have been read.
  void progress(long bytes);

  /// Those of the export that the input is a part of.
  ListSigns listSigns();
}
