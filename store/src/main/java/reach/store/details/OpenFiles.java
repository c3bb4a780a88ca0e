package reach.store.details;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.List;

/// Some files of details, which can be read until this is closed even if a flush deletes them. For
/// one thread.
final class OpenFiles implements Closeable {
  private final List<DetailFile> files;
  private final List<RandomAccessFile> inputs = new ArrayList<>();

  /// Refuses as `DAMAGED` if one is missing.
  OpenFiles(List<DetailFile> files) throws IOException {
    this.files = files;
    for (DetailFile each : files) {
      try {
        inputs.add(new RandomAccessFile(each.file().path().toFile(), "r"));
      } catch (FileNotFoundException e) {
        close();
        // This also stands for a shortage of file descriptors, which is no damage.
        long _ = each.file().length();
        throw e;
      }
    }
  }

  /// New cursors over the files and then over some later columns, oldest first.
  List<Versions> versionsWith(List<UnflushedColumn> later) {
    List<Versions> sources = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      sources.add(new DetailFormat.Cursor(files.get(i), inputs.get(i)));
    }
    later.forEach(column -> sources.add(column.versions()));
    return sources;
  }

  @Override
  public void close() throws IOException {
    for (RandomAccessFile input : inputs) {
      input.close();
    }
  }
}
