package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.plan.SizeTable;
import reach.runtime.Disk;
import reach.runtime.FixedStamps;
import reach.runtime.Stamps;
import reach.runtime.SystemDisk;

class SavedSizesTest {
  private static final Stamps STAMPS = new FixedStamps("own");

  @TempDir Path dir;

  @Test
  void tablesThatOutgrowTheirRoomAreThinnedEvenly() throws IOException {
    new SavedSizes(new SystemDisk(), dir, STAMPS).save(1, packed(1));
    Disk disk = withSpareBytes(32 * 20 * Files.size(dir.resolve("1.sizes")));
    var saved = new SavedSizes(disk, dir, STAMPS);
    for (int snapshot = 1; snapshot <= 200; snapshot++) {
      saved.save(snapshot, packed(snapshot));
    }

    assertThat(disk.list(dir)).hasSize(20);
    for (long pinned = 1; pinned <= 200; pinned++) {
      assertThat(saved.atOrAfter(pinned).orElseThrow().snapshot()).isBetween(pinned, pinned + 20);
    }
  }

  @Test
  void nothingIsSavedOnAFullDisk() throws IOException {
    var saved = new SavedSizes(withSpareBytes(-1), dir, STAMPS);

    saved.save(1, packed(1));

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void expiredTablesAndThoseOfAnEarlierProcessAreDeleted() throws IOException {
    Disk disk = new SystemDisk();
    var saved = new SavedSizes(disk, dir, STAMPS);
    saved.save(1, packed(1));
    saved.save(2, packed(2));

    saved.deleteBefore(2);
    assertThat(disk.list(dir)).containsExactly("2.sizes");

    var restarted = new SavedSizes(disk, dir, STAMPS);
    assertThat(restarted.atOrAfter(1)).isEmpty();
    assertThat(restarted.earlier().orElseThrow().sizes().snapshot()).isEqualTo(2);
    restarted.save(3, packed(3));
    assertThat(disk.list(dir)).containsExactly("3.sizes");
  }

  @Test
  void aFileThatIsDamagedCutOrRenamedIsPassedOver() throws IOException {
    var saved = new SavedSizes(new SystemDisk(), dir, STAMPS);
    saved.save(1, packed(1));
    Path file = dir.resolve("1.sizes");
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(file, damaged);
        assertThat(saved.earlier()).isEmpty();
      }
    }
    Files.write(dir.resolve("2.sizes"), sound);
    assertThat(saved.earlier()).isEmpty();
  }

  private static byte[] packed(long snapshot) {
    return new Sizes(snapshot, new SizeTable()).pack();
  }

  private static Disk withSpareBytes(long bytes) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                method.getName().equals("spareBytes")
                    ? bytes
                    : method.invoke(new SystemDisk(), arguments));
  }
}
