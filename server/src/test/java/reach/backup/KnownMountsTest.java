package reach.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownMountsTest {
  private static final String ROOT = "/dev/root / ext4 rw 0 0\n";

  @Test
  void aPlaceWhoseMountIsAwayIsRefusedUntilItReturnsOrIsForgotten(@TempDir Path temp)
      throws IOException {
    Path mount = Files.createDirectory(temp.toRealPath().resolve("a share"));
    Path place = Files.createSymbolicLink(temp.resolve("link"), mount).resolve("reach");
    String both = ROOT + "nas:/x %s nfs rw 0 0\n".formatted(mount.toString().replace(" ", "\\040"));
    Path table = Files.writeString(temp.resolve("mounts"), both);
    var mounts = new KnownMounts(temp.resolve("memory"), table);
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
  void aMountIsKnownForEveryFolderUnderItAndNoOther(@TempDir Path temp) throws IOException {
    Path mount = Files.createDirectory(temp.toRealPath().resolve("share"));
    Path table = Files.writeString(temp.resolve("mounts"), ROOT + "nas:/x " + mount + " nfs rw\n");
    var mounts = new KnownMounts(temp.resolve("memory"), table);
    mounts.check(mount.resolve("january"), false);

    Files.writeString(table, ROOT);
    assertThatThrownBy(() -> mounts.check(mount.resolve("february"), false))
        .hasMessageContaining(mount + " is not mounted");
    mounts.check(mount.resolveSibling("share2"), false);
  }
}
