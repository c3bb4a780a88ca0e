package reach.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.io.SafeFiles;

/// The mounts that a gateway's backups have gone to, or that its machine should have. If one is
/// away on every node, as it is when they share a machine, all see the same bare folder, and only
/// these tell it from the place.
///
/// @param memory has an empty file for each mount point
/// @param table the system's list of mounts. Only Linux has it, and without it nothing is known.
/// @param planned the system's list of the mounts that it should have
record KnownMounts(Path memory, Path table, Path planned) {
  private static final Pattern OCTAL = Pattern.compile("\\\\[0-3][0-7]{2}");

  static KnownMounts in(Path data) {
    return new KnownMounts(
        data.resolve("backup-mounts"), Path.of("/proc/self/mounts"), Path.of("/etc/fstab"));
  }

  /// Refuses if a known mount above this place is away, and remembers those that it is on.
  ///
  /// @param forget whether the place is meant to have moved
  void check(Path place, boolean forget) throws IOException {
    if (Files.notExists(table)) {
      return;
    }
    Path real = realPath(place);
    List<String> mounted = mountPoints(table);
    List<String> expected = plannedNear(place, real);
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
      } else if (expected.contains(folder.toString())) {
        throw new Refusal(
            Reason.CONFLICT,
            "%s is not mounted, though %s lists it. Mount it, or take it out of that list."
                .formatted(folder, planned));
      } else if (Files.exists(note)) {
        throw new Refusal(
            Reason.CONFLICT,
            "%s is not mounted, as it was for earlier backups. Mount it, or if %s is meant to be without it, add --take-over."
                .formatted(folder, place));
      }
    }
  }

  /// The real paths of the listed mounts that share a name with the place's folders. Others are not
  /// looked at, as they may hang.
  private List<String> plannedNear(Path place, Path real) throws IOException {
    List<String> names =
        Stream.concat(upFrom(place), upFrom(real)).map(each -> "/" + each.getFileName()).toList();
    List<String> points = new ArrayList<>();
    for (String point : Files.isReadable(planned) ? mountPoints(planned) : List.<String>of()) {
      if (names.stream().anyMatch(point::endsWith)) {
        points.add(realPath(Path.of(point)).toString());
      }
    }
    return points;
  }

  /// Its end need not exist.
  private static Path realPath(Path path) throws IOException {
    Path existing = upFrom(path.toAbsolutePath()).filter(Files::exists).findFirst().orElseThrow();
    return existing.toRealPath().resolve(existing.relativize(path.toAbsolutePath()));
  }

  private static List<String> mountPoints(Path list) throws IOException {
    return new String(Files.readAllBytes(list), UTF_8)
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
        .map(fields -> OCTAL.matcher(fields[1]).replaceAll(KnownMounts::unescaped))
        .map(point -> point.replaceFirst("(?<=.)/+$", ""))
        .toList();
  }

  private static String unescaped(MatchResult escape) {
    return Matcher.quoteReplacement(escape.group().translateEscapes());
  }

  private static Stream<Path> upFrom(Path path) {
    return Stream.iterate(path, Objects::nonNull, Path::getParent);
  }
}
