package reach.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.NodeConfig;

/// Tells a place from the bare folder under its mount. If the mount is away on every node, as it is
/// when they share a machine, all see the same folder, and reading back finds nothing wrong.
///
/// @param remembered finds the first of some notes that the catalog has from earlier backups
/// @param gateway the name of this node
/// @param table the system's list of mounts, which only Linux has
/// @param planned the system's list of the mounts that it should have
/// @param ownFolders folders on the machine's own disks
/// @param forMounts the folders that the system sets aside for mount points
record KnownMounts(
    Function<List<String>, Optional<String>> remembered,
    String gateway,
    Path table,
    Path planned,
    List<Path> ownFolders,
    List<Path> forMounts) {
  private static final Pattern OCTAL = Pattern.compile("\\\\[0-3][0-7]{2}");

  /// These begin the catalog's notes, and a path follows.
  private static final String MOUNT = "mount ";

  private static final String PLACE = "place ";

  /// A hash of a mount's path follows this, since release 0.6.0 kept no more.
  private static final String HASHED = "hashed mount ";

  /// What the catalog should remember and forget once the backup is finished.
  ///
  /// @param mounts the notes of those that the place is known to be on, at any gateway
  record Notes(List<String> noted, List<String> forgotten, List<String> mounts) {
    /// With the proof that a new backup is on those mounts, in place of that for the one before.
    Notes after(Optional<String> previous, String backup) {
      Stream<String> outdated = previous.stream().flatMap(this::proofs);
      return new Notes(
          Stream.concat(noted.stream(), proofs(backup)).toList(),
          Stream.concat(forgotten.stream(), outdated).toList(),
          mounts);
    }

    private Stream<String> proofs(String backup) {
      return mounts.stream().map(mount -> proof(backup, mount));
    }
  }

  static KnownMounts ofThisMachine(
      Function<List<String>, Optional<String>> remembered, NodeConfig config) {
    return new KnownMounts(
        remembered,
        config.self().name(),
        Path.of("/proc/self/mounts"),
        Path.of("/etc/fstab"),
        List.of(Path.of("/"), config.data()),
        List.of(Path.of("/mnt"), Path.of("/media")));
  }

  /// Refuses if the place seems to have lost its mount.
  ///
  /// @param newest names the newest backup that it has
  /// @param newPlace whether the operator says that it is meant to be as it is
  Notes check(Path place, Optional<String> newest, boolean newPlace) throws IOException {
    Path real = realPath(place);
    List<String> mounted = Files.exists(table) ? mountPoints(table) : List.of();
    List<String> folders = upFrom(real).map(Path::toString).toList();
    List<String> bare = folders.stream().takeWhile(folder -> !mounted.contains(folder)).toList();
    List<String> noted = new ArrayList<>(List.of(PLACE + place));
    List<String> mounts = new ArrayList<>();
    List<String> absent = new ArrayList<>(bare);
    if (bare.size() < folders.size()) {
      String point = folders.get(bare.size());
      int layers = Collections.frequency(mounted, point);
      for (int layer = 1; layer <= layers; layer++) {
        mounts.add(MOUNT + layered(point, layer));
        noted.addAll(List.of(mounts.getLast(), seenHere(layered(point, layer))));
      }
      absent.add(layered(point, layers + 1));
    }
    if (newPlace) {
      return new Notes(noted, absent.stream().flatMap(this::notesOf).toList(), mounts);
    }
    if (!mounted.isEmpty()) {
      requireListedMounts(place, real, bare);
    }
    Path existing = existingPart(real);
    boolean ownDisk = isOnOwnDisk(existing);
    for (String point : absent) {
      if (remembersAny(notesOf(point))) {
        // Another gateway may mount the same share at another depth. Then the newest backup here is
        // one that went to that mount, which no folder under an absent mount has.
        if (ownDisk
            || remembersAny(Stream.of(seenHere(point)))
            || !remembersAny(newest.stream().map(backup -> proof(backup, MOUNT + point)))) {
          throw refusal(point + " is not mounted, as it was for earlier backups", place);
        }
        mounts.add(MOUNT + point);
      }
    }
    if (newest.isEmpty() && ownDisk && remembersAny(Stream.of(PLACE + place))) {
      throw refusal(
          place
              + " has no backup, though this cluster has made one there, so perhaps it is not mounted",
          place);
    }
    // Nothing else is left of a mount that was never seen. But a place that is itself an empty
    // folder may have been made for the backups.
    boolean madeForIt = existing.equals(real) && forMounts.stream().noneMatch(real::startsWith);
    if (ownDisk
        && !madeForIt
        && bare.contains(existing.toString())
        && PathUtils.isEmptyDirectory(existing)) {
      throw refusal(
          existing
              + " is an empty folder on the node's own disk, like a mount point that is not mounted",
          place);
    }
    return new Notes(noted, List.of(), mounts);
  }

  /// A share may be mounted on top of another mount, such as a container's volume.
  private static String layered(String point, int layer) {
    return layer == 1 ? point : "%s (layer %d)".formatted(point, layer);
  }

  private Stream<String> notesOf(String point) {
    return Stream.of(
        MOUNT + point, seenHere(point), HASHED + UUID.nameUUIDFromBytes(point.getBytes(UTF_8)));
  }

  private String seenHere(String point) {
    return "gateway %s had %s%s".formatted(gateway, MOUNT, point);
  }

  private static String proof(String backup, String mount) {
    return "backup %s is on %s".formatted(backup, mount);
  }

  private boolean remembersAny(Stream<String> notes) {
    return remembered.apply(notes.toList()).isPresent();
  }

  private static Refusal refusal(String why, Path place) {
    return new Refusal(
        Reason.CONFLICT,
        "%s. Mount it, or if %s is meant to be as it is now, add --new-place once."
            .formatted(why, place));
  }

  private void requireListedMounts(Path place, Path real, List<String> bare) throws IOException {
    for (String point : plannedNear(place, real)) {
      if (bare.contains(point)) {
        throw new Refusal(
            Reason.CONFLICT,
            "%s is not mounted, though %s lists it. Mount it, or take it out of that list."
                .formatted(point, planned));
      }
    }
  }

  private boolean isOnOwnDisk(Path folder) throws IOException {
    for (Path own : ownFolders) {
      if (device(folder).equals(device(own))) {
        return true;
      }
    }
    return false;
  }

  private static Object device(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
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
    Path existing = existingPart(path);
    return existing.toRealPath().resolve(existing.relativize(path.toAbsolutePath()));
  }

  private static Path existingPart(Path path) {
    return upFrom(path.toAbsolutePath()).filter(Files::exists).findFirst().orElseThrow();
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
