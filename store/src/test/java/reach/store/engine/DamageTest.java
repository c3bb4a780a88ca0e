package reach.store.engine;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.StoreContract.checkReader;
import static reach.store.StoreContract.checkSteps;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

/// Whatever happens to its files, a store gives the right answer or says that it is damaged.
class DamageTest {
  private static final Limits LIMITS = new Limits(32, 1000, 1000, 100, 6);
  private static final Question COUNT =
      new Question.Count(
          Audience.EVERYONE, new Segments.Pool(RoaringBitmap.bitmapOfRange(0, 8)), Arc.whole(0));

  private final PairModel model = new Scenario(11, 12, 8).changingModel(8, 30);

  @TempDir Path dir;

  private interface Reading {
    void run() throws IOException;
  }

  @BeforeEach
  void write() throws IOException {
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      while (store.applied() < model.snapshots()) {
        model.feed(store, 2);
        store.flush();
      }
    }
    Stores.dropSpareIndex(dir);
    assertThat(pairFiles()).hasSizeGreaterThan(1);
  }

  @Test
  void damageToAnyByteIsNeverAnsweredFrom() throws IOException {
    try (Store running = open()) {
      check(running);
      for (Path file : SimulatedDisk.filesIn(dir)) {
        byte[] bytes = Files.readAllBytes(file);
        // The zeros that fill a page are all checked by one loop, so some of them are enough.
        for (int at = 0; at < bytes.length; at += isPadding(bytes, at) ? 61 : 1) {
          overwrite(file, at, (byte) (bytes[at] ^ (1 << at % 8)));
          rightOrDamaged(() -> check(running));
          rightOrDamaged(
              () -> {
                try (Store restarted = open()) {
                  check(restarted);
                }
              });
          overwrite(file, at, bytes[at]);
        }
      }
      check(running);
    }
  }

  @Test
  void fileOfAnyShorterLengthIsRefused() throws IOException {
    for (Path file : SimulatedDisk.filesIn(dir)) {
      byte[] bytes = Files.readAllBytes(file);
      for (int length = 0; length < bytes.length; length += isPadding(bytes, length) ? 61 : 1) {
        Files.write(file, Arrays.copyOf(bytes, length));
        assertDamaged(this::open);
      }
      Files.write(file, bytes);
    }
  }

  /// A change log may be too long, since a crash leaves a tail that the index does not count.
  @Test
  void fileThatIsTooLongIsRefusedUnlessItIsALog() throws IOException {
    for (Path file : SimulatedDisk.filesIn(dir)) {
      byte[] bytes = Files.readAllBytes(file);
      for (int extra : new int[] {1, 12, 4096}) {
        Files.write(file, Arrays.copyOf(bytes, bytes.length + extra));
        if (file.toString().endsWith(".changes")) {
          try (Store store = open()) {
            check(store);
            store.verify();
          }
        } else {
          assertDamaged(this::open);
        }
      }
      Files.write(file, bytes);
    }
  }

  @Test
  void fileCutShortUnderARunningStoreIsRefused() throws IOException {
    try (Store store = open()) {
      store.flush();
      for (Path path : SimulatedDisk.filesIn(dir)) {
        try (FileChannel file = FileChannel.open(path, WRITE)) {
          file.truncate(0);
        }
      }
      assertDamaged(() -> model.check(store, model.snapshots(), COUNT));
      rightOrDamaged(() -> checkSteps(store, model, 0, 1 << 20));
      assertDamaged(store::verify);
    }
  }

  @Test
  void damageIsNotMergedIntoANewFile() throws IOException {
    try (Store store = open()) {
      // Writes out what was replayed from the log, so that only merges remain to be done.
      store.flush();
      while (pairFiles().size() < 2 * Limits.MAX_RUNS + 4) {
        store.apply(List.of(Stores.randomPairs(store.applied(), 40, 100, 100, false)));
        store.flush();
      }
      List<Path> before = pairFiles();
      for (Path file : before) {
        overwrite(file, 22, (byte) ~Files.readAllBytes(file)[22]);
      }
      assertDamaged(() -> Stores.settle(store, 0));
      assertThat(pairFiles()).isEqualTo(before);
    }
  }

  /// Reads rows, lists and sizes at the newest snapshot and at a pin, and the steps.
  private void check(Store store) {
    for (long snapshot : new long[] {model.snapshots(), 1}) {
      try (SnapshotReader reader = store.read(snapshot)) {
        checkReader(reader, model, new Random(snapshot));
      }
    }
    checkSteps(store, model, 0, 1 << 20);
  }

  private Store open() throws IOException {
    return Stores.open(dir, LIMITS, 2);
  }

  private List<Path> pairFiles() throws IOException {
    return SimulatedDisk.filesIn(dir).stream()
        .filter(f -> f.toString().endsWith(".pairs"))
        .toList();
  }

  private static boolean isPadding(byte[] bytes, int at) {
    return at + 64 < bytes.length && Arrays.equals(bytes, at, at + 64, new byte[64], 0, 64);
  }

  private static void overwrite(Path path, int at, byte value) throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      file.write(ByteBuffer.wrap(new byte[] {value}), at);
    }
  }

  private static void rightOrDamaged(Reading reading) throws IOException {
    try {
      reading.run();
    } catch (Refusal refusal) {
      assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED);
    }
  }

  private static void assertDamaged(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(Refusal.class)
        .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
  }
}
