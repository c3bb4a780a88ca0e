package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.engine.LsmStore;
import reach.store.engine.SimulatedDisk;
import reach.store.engine.Stores;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.Limits;

/// A store that is not open, to be damaged and mended.
public record ClosedCopy(Path dir, Limits limits) {
  static ClosedCopy in(Path parent, Limits limits) throws IOException {
    return new ClosedCopy(Files.createTempDirectory(parent, "copy"), limits);
  }

  public static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= (byte) (1 << at % 8);
    Files.write(file, bytes);
  }

  LsmStore open(long seed) throws IOException {
    return Stores.open(dir, limits, seed);
  }

  /// A node counts no replica that fails to open or to pass this check.
  public void assertIsRefusedAsDamaged() {
    assertThatThrownBy(
            () -> {
              try (LsmStore store = open(1)) {
                store.verify();
              }
            })
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED));
  }

  public Index index() throws IOException {
    byte[] bytes = Files.readAllBytes(dir.resolve(IndexFormat.FILE));
    return IndexFormat.read(bytes, dir, Stores.IDENTITY, new ArrayList<>());
  }

  List<Path> logs() throws IOException {
    return index().generations().stream().map(each -> each.log().file().path()).toList();
  }

  ClosedCopy twin() throws IOException {
    ClosedCopy twin = in(dir.resolve(".."), limits);
    for (Path file : SimulatedDisk.filesIn(dir)) {
      Files.copy(file, twin.dir.resolve(file.getFileName()));
    }
    return twin;
  }

  /// Gives up no pin.
  boolean mend(ClosedCopy... others) throws IOException {
    // A second round must not give a file the name of one that the first has kept.
    var salts = new Random(-SimulatedDisk.filesIn(dir).size());
    var environment =
        new Environment(new SimulatedDisk(dir), salts::nextLong, () -> 0, () -> limits);
    return Mender.mend(
        new Folder(dir, Stores.IDENTITY, environment),
        new DonorFolders(Stream.of(others).map(ClosedCopy::dir).toList(), false));
  }
}
