package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownMountsTest {
  private static final String ROOT = "/dev/root / ext4 rw 0 0\n";

  /// As the machine's own disk, it puts every folder of the test on another device.
  private static final Path ELSEWHERE = Path.of("/dev");

  private final Set<String> catalog = new HashSet<>();
  private Path temp;
  private Path share;
  private Path table;
  private Path fstab;
  private Path ownDisk;

  /// Each is by a new gateway unless a test names one, so only the catalog remembers.
  private int backups;

  @BeforeEach
  void makeAMachine(@TempDir Path folder) throws IOException {
    temp = folder.toRealPath();
    share = Files.createDirectory(temp.resolve("a share"));
    table = Files.writeString(temp.resolve("mounts"), ROOT);
    fstab = temp.resolve("fstab");
    ownDisk = temp;
  }

  private void mount(Path point) throws IOException {
    Files.writeString(table, ROOT + "nas:/x %s nfs rw 0 0\n".formatted(escaped(point)));
    ownDisk = ELSEWHERE;
  }

  private void unmount() throws IOException {
    Files.writeString(table, ROOT);
    ownDisk = temp;
  }

  private static String escaped(Path point) {
    return point.toString().replace(" ", "\\040");
  }

  private void backUp(Path place, boolean empty, boolean newPlace) throws IOException {
    backUp(place, empty ? Optional.empty() : Optional.of("b" + backups), newPlace, "n" + backups);
  }

  private void backUp(Path place, Optional<String> newest, boolean newPlace, String gateway)
      throws IOException {
    KnownMounts.Notes notes =
        new KnownMounts(
                asked -> asked.stream().filter(catalog::contains).findFirst(),
                gateway,
                table,
                fstab,
                List.of(ELSEWHERE, ownDisk),
                List.of(temp.resolve("mnt")))
            .check(place, newest, newPlace)
            .after(newest, "b" + ++backups);
    notes.forgotten().forEach(catalog::remove);
    catalog.addAll(notes.noted());
  }

  private void backUpToEmpty(Path place) throws IOException {
    backUp(place, true, false);
  }

  @Test
  void aPlaceWhoseMountIsAwayIsRefusedUntilItReturnsOrIsDeclaredNew() throws IOException {
    Path place = Files.createSymbolicLink(temp.resolve("link"), share).resolve("reach");
    mount(share);
    backUpToEmpty(place);

    unmount();
    assertThatThrownBy(() -> backUpToEmpty(place))
        .hasMessageContainingAll(share + " is not mounted", "--new-place");
    assertThatThrownBy(() -> backUp(place, false, false)).hasMessageContaining("is not mounted");
    mount(share);
    backUp(place, false, false);

    unmount();
    backUp(place, true, true);
    Files.createDirectory(place);
    Files.createDirectory(place.resolve("backups"));
    backUp(place, false, false);
    backUpToEmpty(share.resolve("other"));
  }

  @Test
  void aFolderOnTheMachinesOwnDiskThatHasLostItsBackupsMustBeDeclaredNew() throws IOException {
    backUpToEmpty(share);
    backUp(share, false, false);
    assertThatThrownBy(() -> backUpToEmpty(share))
        .hasMessageContainingAll("has no backup", "--new-place");
    backUp(share, true, true);
  }

  @Test
  void aBlankDiskAtTheSameMountNeedsNoFlag() throws IOException {
    mount(share);
    backUpToEmpty(share);
    backUpToEmpty(share);
    assertThat(catalog)
        .containsExactlyInAnyOrder(
            "mount " + share,
            "place " + share,
            "gateway n0 had mount " + share,
            "gateway n1 had mount " + share,
            "backup b1 is on mount " + share,
            "backup b2 is on mount " + share);
  }

  @Test
  void aMountIsKnownForEveryFolderUnderItAndNoOther() throws IOException {
    mount(share);
    backUpToEmpty(share.resolve("january"));

    unmount();
    assertThatThrownBy(() -> backUpToEmpty(share.resolve("february")))
        .hasMessageContaining(share + " is not mounted");
    backUpToEmpty(share.resolveSibling("a share2"));
  }

  @Test
  void aMountOnAnotherMountIsMissedOnlyIfItsBackupsAreGone() throws IOException {
    mount(share);
    backUpToEmpty(share);

    mount(temp);
    assertThatThrownBy(() -> backUpToEmpty(share)).hasMessageContaining(share + " is not mounted");
    backUp(share, false, false);
  }

  @Test
  void anOldBackupUnderAnAbsentMountDoesNotPassForIt() throws IOException {
    mount(temp);
    backUpToEmpty(share);
    mount(share);
    backUpToEmpty(share);

    mount(temp);
    assertThatThrownBy(() -> backUp(share, Optional.of("b1"), false, "other"))
        .hasMessageContaining(share + " is not mounted");
    assertThatThrownBy(() -> backUp(share, Optional.of("b2"), false, "n1"))
        .as("a copy of the share, on the gateway that had it")
        .hasMessageContaining(share + " is not mounted");
  }

  @Test
  void aMountThatWasNeverSeenIsExpectedIfTheMachineListsIt() throws IOException {
    Files.writeString(
        fstab,
        ROOT
            + "\n# %s\n#nas:/y %1$s nfs\n//nas/z /odd\\x cifs\n".formatted(temp)
            + "  nas:/x\t%s/  nfs nofail 0 0\n".formatted(escaped(share)));
    assertThatThrownBy(() -> backUpToEmpty(share.resolve("reach")))
        .hasMessageContaining(share + " is not mounted");
    backUpToEmpty(temp.resolve("local"));

    mount(share);
    backUpToEmpty(share.resolve("reach"));
  }

  @Test
  void theMachineMayListAMountThroughALink() throws IOException {
    Path mount = Files.createDirectories(temp.resolve("var/mnt/share"));
    Path listed = Files.createSymbolicLink(temp.resolve("mnt"), mount.getParent()).resolve("share");
    Files.writeString(fstab, "nas:/x " + listed + " nfs\n");
    assertThatThrownBy(() -> backUpToEmpty(listed)).hasMessageContaining("not mounted");
    assertThatThrownBy(() -> backUpToEmpty(mount)).hasMessageContaining("not mounted");
  }

  @Test
  void aFirstBackupToAMountThatIsAbsentAndUnlistedIsRefused() throws IOException {
    Path point = Files.createDirectories(temp.resolve("mnt/a share"));
    for (Path place : List.of(point, share.resolve("reach"), share.resolve("reach/2027"))) {
      assertThatThrownBy(() -> backUpToEmpty(place))
          .hasMessageContainingAll("a share is an empty", "not mounted", "--new-place");
    }
    mount(share);
    backUpToEmpty(share.resolve("reach"));
  }

  @Test
  @ExpectedToFail(
      value = "the machine and the request are those of a backup that is meant to be local",
      withExceptions = AssertionError.class)
  void aFirstBackupIsRefusedUnderAnAbsentMountWhosePointHasOtherFiles() throws IOException {
    Files.writeString(share.resolve("left behind"), "");
    assertThatThrownBy(() -> backUpToEmpty(share.resolve("reach")));
  }

  @Test
  void aFirstBackupNeedsNoFlagUnlessItsFolderLooksLikeAMountPoint() throws IOException {
    backUpToEmpty(temp.resolve("local"));
    backUpToEmpty(share);
    mount(temp);
    backUpToEmpty(share.resolve("reach"));
  }

  @Test
  void anEmptyMountOfTheMachinesOwnDiskIsThere() throws IOException {
    mount(share);
    ownDisk = temp;
    backUpToEmpty(share.resolve("reach"));
  }

  @Test
  void aShareOnTopOfAnotherMountIsMissed() throws IOException {
    mount(share);
    Files.writeString(table, Files.readString(table).repeat(2));
    backUpToEmpty(share);

    mount(share);
    assertThatThrownBy(() -> backUpToEmpty(share)).hasMessageContaining("is not mounted");
    backUp(share, true, true);
    backUp(share, false, false);
  }
}
