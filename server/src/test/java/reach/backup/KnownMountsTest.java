package reach.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownMountsTest {
  private static final String ROOT = "/dev/root / ext4 rw 0 0\n";

  @Test
  void aPlaceWhoseMountIsAwayIsRefusedUntilItReturnsOrIsForgotten(@TempDir Path temp)
      throws IOException {
    Path mount = Files.createDirectory(temp.toRealPath().resolve("a share"));
    Path place = Files.createSymbolicLink(temp.resolve("link"), mount).resolve("reach");
    String both = ROOT + "nas:/x %s nfs rw 0 0\n".formatted(mount.toString().replace(" ", "\\040"));
    Path table = Files.writeString(temp.resolve("mounts"), both);
    var mounts = new KnownMounts(temp.resolve("memory"), table, temp.resolve("fstab"));
    mounts.check(place, false);

    Files.writeString(table, ROOT);
    assertThatThrownBy(() -> mounts.check(place, false))
        .hasMessageContaining(mount + " is not mounted");
    Files.writeString(table, both);
    mounts.check(place, false);

    Files.writeString(table, ROOT);
    mounts.check(place, true);
    mounts.check(place, false);
  }

  @Test
  void aMountThatWasNeverSeenIsExpectedIfTheMachineListsIt(@TempDir Path temp) throws IOException {
    Path mount = Files.createDirectory(temp.toRealPath().resolve("a share"));
    String escaped = mount.toString().replace(" ", "\\040");
    Path table = Files.writeString(temp.resolve("mounts"), "");
    Path planned =
        Files.writeString(
            temp.resolve("fstab"),
            ROOT
                + "\n# %s\n#nas:/y %1$s nfs\n//nas/z /odd\\x cifs\n".formatted(temp)
                + "  nas:/x\t%s/  nfs nofail 0 0\n".formatted(escaped));
    var mounts = new KnownMounts(temp.resolve("memory"), table, planned);
    assertThatThrownBy(() -> mounts.check(mount.resolve("reach"), false))
        .hasMessageContaining(mount + " is not mounted");
    mounts.check(temp.resolve("local"), false);

    Files.writeString(table, "nas:/x " + escaped + " nfs rw 0 0\n");
    mounts.check(mount.resolve("reach"), false);
  }

  @Test
  void theListMayNameItThroughALink(@TempDir Path temp) throws IOException {
    Path mount = Files.createDirectories(temp.toRealPath().resolve("var/mnt/share"));
    Path listed = Files.createSymbolicLink(temp.resolve("mnt"), mount.getParent()).resolve("share");
    var mounts =
        new KnownMounts(
            temp.resolve("memory"),
            Files.writeString(temp.resolve("mounts"), ROOT),
            Files.writeString(temp.resolve("fstab"), "nas:/x " + listed + " nfs\n"));
    assertThatThrownBy(() -> mounts.check(listed, false)).hasMessageContaining("not mounted");
    assertThatThrownBy(() -> mounts.check(mount, false)).hasMessageContaining("not mounted");
  }

  @Test
  @ExpectedToFail(value = "it looks like a local folder", withExceptions = AssertionError.class)
  void aMountThatIsNeitherListedNorSeenIsMissed(@TempDir Path temp) throws IOException {
    Path bare = Files.createDirectory(temp.resolve("share"));
    Path table = Files.writeString(temp.resolve("mounts"), ROOT);
    var mounts = new KnownMounts(temp.resolve("memory"), table, table);
    assertThatThrownBy(() -> mounts.check(bare.resolve("reach"), false))
        .hasMessageContaining("is not mounted");
  }

  @Test
  void aMountIsKnownForEveryFolderUnderItAndNoOther(@TempDir Path temp) throws IOException {
    Path mount = Files.createDirectory(temp.toRealPath().resolve("share"));
    Path table = Files.writeString(temp.resolve("mounts"), ROOT + "nas:/x " + mount + " nfs rw\n");
    var mounts = new KnownMounts(temp.resolve("memory"), table, temp.resolve("fstab"));
    mounts.check(mount.resolve("january"), false);

    Files.writeString(table, ROOT);
    assertThatThrownBy(() -> mounts.check(mount.resolve("february"), false))
        .hasMessageContaining(mount + " is not mounted");
    mounts.check(mount.resolveSibling("share2"), false);
  }
}
