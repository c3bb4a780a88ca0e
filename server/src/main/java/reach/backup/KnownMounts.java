package reach.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.io.SafeFiles;

/// The mounts that a gateway's backups have gone to. If one is away on every node, as it is when
/// they share a machine, all see the same bare folder, and only this memory tells it from the
/// place.
///
/// @param memory has an empty file for each mount point
/// @param table the system's list of mounts. Only Linux has it, and without it nothing is known.
record KnownMounts(Path memory, Path table) {
  static KnownMounts in(Path data) {
    return new KnownMounts(data.resolve("backup-mounts"), Path.of("/proc/self/mounts"));
  }

  /// Refuses if a known mount above this place is away, and remembers those that it is on.
  ///
  /// @param forget whether the place is meant to have moved
  void check(Path place, boolean forget) throws IOException {
    if (Files.notExists(table)) {
      return;
    }
    Path existing = upFrom(place).filter(Files::exists).findFirst().orElseThrow();
    Path real = existing.toRealPath().resolve(existing.relativize(place));
    List<String> mounted =
        new String(Files.readAllBytes(table), UTF_8)
            .lines()
            .map(line -> line.split(" ", -1)[1].translateEscapes())
            .toList();
    for (Path folder : upFrom(real).toList()) {
      byte[] key = folder.toString().getBytes(UTF_8);
      Path note = memory.resolve(UUID.nameUUIDFromBytes(key).toString());
      if (mounted.contains(folder.toString())) {
        if (Files.notExists(note)) {
          Files.createDirectories(memory);
          SafeFiles.replace(note, new byte[0]);
        }
      } else if (forget) {
        Files.deleteIfExists(note);
      } else if (Files.exists(note)) {
        throw new Refusal(
            Reason.CONFLICT,
            "%s is not mounted, as it was for earlier backups. Mount it, or if %s is meant to be without it, add --take-over."
                .formatted(folder, place));
      }
    }
  }

  private static Stream<Path> upFrom(Path path) {
    return Stream.iterate(path, Objects::nonNull, Path::getParent);
  }
}
