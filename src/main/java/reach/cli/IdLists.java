package reach.cli;

import static reach.base.Checks.require;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import reach.api.IdLimits;
import reach.base.Words;
import reach.client.FileErrors;

/// Lists of segment IDs, from the command line and from files with one ID a line.
final class IdLists {
  private IdLists() {}

  static List<String> of(List<String> ids, List<Path> files) {
    List<String> all = new ArrayList<>(ids);
    files.forEach(file -> all.addAll(read(file)));
    return all;
  }

  /// Refuses an empty file: taken as no constraint, it would answer another question.
  private static List<String> read(Path file) {
    String tooLong =
        "%s lists more than %s segments, the limit"
            .formatted(file, Words.grouped(IdLimits.PER_LIST));
    List<String> ids = new ArrayList<>();
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String id = line.startsWith("\uFEFF") ? line.substring(1) : line;
        if (!id.isBlank()) {
          require(ids.size() < IdLimits.PER_LIST, tooLong);
          ids.add(id);
        }
      }
    } catch (IOException e) {
      throw FileErrors.cannotRead(file.toString(), e);
    }
    require(!ids.isEmpty(), file + " lists no segments");
    return ids;
  }
}
