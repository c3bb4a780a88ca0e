package reach.sim;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import reach.manifest.Audit;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Disk;
import reach.runtime.Versioned;

/// A mistake put into the system, to show that the invariants notice.
enum PlantedBug {
  NONE,
  /// A log node acknowledges a block without syncing its folder.
  UNSYNCED_BLOCKS,
  /// A replica claims to have flushed all that it has applied.
  POSITION_OUTRUNS_DATA,
  /// A delayed truncation is accepted although a node has restarted since.
  TRUNCATION_IGNORES_BOOTS,
  /// A block that is not committed yet is collected without being barred.
  COLLECTION_RACES_COMMIT,
  /// The catalog commits a request without looking at its idempotency key.
  KEYS_IGNORED,
  /// A replica answers on the newest snapshot that it has, whichever was asked for.
  ANSWERS_WITHOUT_WAITING;

  SimDisk disk(Volume volume, Runnable delay, Consumer<Path> onDelete) {
    return new SimDisk(volume, delay, onDelete) {
      @Override
      public void sync(Path path) throws IOException {
        if (PlantedBug.this != UNSYNCED_BLOCKS || !path.equals(SimNode.LOG)) {
          super.sync(path);
        }
      }
    };
  }

  FakeStore store(Disk disk, Path folder, String identity) throws IOException {
    return new FakeStore(disk, folder, identity) {
      @Override
      public void flush() throws IOException {
        if (PlantedBug.this != POSITION_OUTRUNS_DATA) {
          super.flush();
        }
      }

      @Override
      public long flushed() {
        return PlantedBug.this == POSITION_OUTRUNS_DATA ? applied() : super.flushed();
      }

      @Override
      public long snapshotOf(byte[] request) {
        long asked = super.snapshotOf(request);
        return PlantedBug.this == ANSWERS_WITHOUT_WAITING ? Math.min(asked, applied()) : asked;
      }
    };
  }

  Envelope rewrite(Envelope sent, Progress now) {
    if (this == KEYS_IGNORED
        && sent.command()
            instanceof Command.Commit(var block, var requests, var view, var epoch, _)) {
      var keyless = requests.stream().map(each -> new ChangeRequest(null, each.effect())).toList();
      return new Envelope(sent.viewVersion(), new Command.Commit(block, keyless, view, epoch));
    }
    return this == TRUNCATION_IGNORES_BOOTS && sent.command() instanceof Command.Truncate truncate
        ? new Envelope(sent.viewVersion(), new Command.Truncate(now.epoch(), truncate.through()))
        : sent;
  }

  /// A reply in place of the real one, or null.
  byte[] forge(String method, byte[] request, ManifestMachine manifest) {
    if (this != COLLECTION_RACES_COMMIT || !method.equals(Audit.METHOD)) {
      return null;
    }
    var live = manifest.state().kept().blocks().stream().map(block -> block.id()).toList();
    var files = Versioned.read(request, Audit.Request.class).sound();
    var unnamed = files.stream().filter(id -> !live.contains(id)).toList();
    return Versioned.write(new Audit(unnamed, List.of(), 0, manifest.progress().epoch()));
  }
}
