package reach.store.engine.mend;

import static java.util.function.Predicate.not;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.file.BitFlips;
import reach.store.file.Disk;
import reach.store.file.FramePatcher;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.log.LogFormat;
import reach.store.table.TablesFormat;

/// [Drafts][TablesDraft] each damaged frame of the saved tables again, or else undoes a flipped bit
/// in it. Copies save theirs at different times, so no other need have such a frame.
///
/// A household that the guess changes must be known to another copy. The caller must check the
/// counts against the runs.
final class FlippedTables {
  private FlippedTables() {}

  /// Writes them to a new file, and says whether it could.
  static boolean rewrite(
      Index.SavedTables saved, StoreFile file, Folder folder, Donors donors, TablesDraft drafts)
      throws IOException {
    if (saved.file().path().toFile().length() != saved.bytes()) {
      return false;
    }
    try (var frames = FramePatcher.open(saved.file(), saved.bytes());
        Disk.Output out = folder.disk().open(file.path(), 0)) {
      byte[] before = {};
      for (var each = frames.all().iterator(); each.hasNext(); ) {
        FramePatcher.Found found = each.next();
        Optional<byte[]> content =
            found.isSound()
                ? Optional.of(found.content())
                : drafts.of(found, before).or(() -> unflipped(found, donors));
        if (content.isEmpty()) {
          return false;
        }
        before = content.get();
        byte[] frame = Frames.frame(file, found.offset(), content.get());
        out.write(frame, frame.length);
      }
      out.sync();
    }
    return true;
  }

  private static Optional<byte[]> unflipped(FramePatcher.Found frame, Donors donors) {
    return BitFlips.undo(frame.content(), frame.checksum())
        .filter(guess -> isConfirmed(guess, frame.content(), donors));
  }

  private static boolean isConfirmed(byte[] guess, byte[] damaged, Donors donors) {
    Optional<Set<Household>> before = householdsIn(damaged, StoreFile.Kind.TABLES);
    // A wrong guess would not make readable a frame that was not.
    return householdsIn(guess, StoreFile.Kind.TABLES)
        .filter(
            after ->
                after.stream().filter(not(before.orElse(after)::contains)).allMatch(donors::know))
        .isPresent();
  }

  /// One file's part of [Donors#know].
  static boolean lists(StoreFile file, Household household) throws IOException {
    try (var frames = FramePatcher.open(file, Long.MAX_VALUE)) {
      return frames
          .all()
          .map(found -> BitFlips.undo(found.content(), found.checksum()).orElse(found.content()))
          .flatMap(content -> householdsIn(content, file.kind()).stream())
          .anyMatch(households -> households.contains(household));
    }
  }

  private static Optional<Set<Household>> householdsIn(byte[] frame, StoreFile.Kind kind) {
    try {
      Households listed =
          kind == StoreFile.Kind.LOG
              ? LogFormat.outlineOf(frame).numbered()
              : TablesFormat.listingOf(frame).households();
      return Optional.of(listed.stream().collect(Collectors.toSet()));
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }
}
