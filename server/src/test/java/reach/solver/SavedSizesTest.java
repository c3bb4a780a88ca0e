package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.plan.SizeTable;
import reach.runtime.Disk;
import reach.runtime.SystemDisk;
import reach.wire.Checksum;

class SavedSizesTest {
  private static final int FILE_BYTES = Checksum.seal(packed(1)).length;

  @TempDir Path dir;

  @Test
  void tablesThatOutgrowTheirRoomAreThinnedEvenly() throws IOException {
    Disk disk = withSpareBytes(32L * 20 * FILE_BYTES);
    var saved = new SavedSizes(disk, dir);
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
    var saved = new SavedSizes(withSpareBytes(-1), dir);

    saved.save(1, packed(1));

    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void expiredTablesAndThoseOfAnEarlierProcessAreDeleted() throws IOException {
    Disk disk = new SystemDisk();
    var saved = new SavedSizes(disk, dir);
    saved.save(1, packed(1));
    saved.save(2, packed(2));

    saved.deleteBefore(2);
    assertThat(disk.list(dir)).containsExactly("2.sizes");

    var restarted = new SavedSizes(disk, dir);
    assertThat(restarted.atOrAfter(1)).isEmpty();
    restarted.deleteBefore(0);
    assertThat(disk.list(dir)).isEmpty();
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
