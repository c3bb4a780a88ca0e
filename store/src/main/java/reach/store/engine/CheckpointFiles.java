package reach.store.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import reach.store.Store;
import reach.store.engine.state.FileCheck;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.file.StoreFile;
import reach.store.run.Run;

/// Reads a checkpoint for someone who cannot open the copy to check it.
public final class CheckpointFiles {
  /// Takes the files one at a time.
  @FunctionalInterface
  public interface Reader {
    /// @param bytes how much of the file belongs to the checkpoint
    /// @param grows whether it is of a kind that is appended to
    void read(Path file, long bytes, boolean grows) throws IOException;
  }

  private CheckpointFiles() {}

  /// Checks each file after the reader has had it. Refuses as `DAMAGED` at the first that fails.
  public static void readAndCheck(Store.Checkpoint checkpoint, String identity, Reader reader)
      throws IOException {
    Path indexFile = checkpoint.files().getLast();
    reader.read(indexFile, Files.size(indexFile), false);
    List<Run> runs = new ArrayList<>();
    try {
      Path folder = indexFile.resolve("..").normalize();
      Index index = IndexFormat.read(Files.readAllBytes(indexFile), folder, identity, runs);
      for (FileCheck check : FileCheck.allOf(index)) {
        StoreFile file = check.file();
        reader.read(file.path(), check.bytes(), file.kind() == StoreFile.Kind.LOG);
        check.checkAll();
      }
    } finally {
      runs.forEach(Run::release);
    }
  }
}
