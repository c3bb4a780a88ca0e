package reach.store.details;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reach.base.Refusal;
import reach.store.file.Disk;
import reach.store.file.StoreFile;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Writes a damaged file of details again, from what is sound in it and in other copies.
///
/// Copies cut their files in different places, but their versions are the same facts. So each
/// stretch of keys is taken from any one copy that can read all of it.
public final class DetailMender {
  private static final int REPLY_BYTES = 4 << 20;

  /// The versions that the snapshots from `first` to `last` made, from a key on.
  ///
  /// @param era see [reach.store.Store#era]. In another, those numbers may name other data.
  public record Wanted(long era, long first, long last, long fromKey) {}

  private DetailMender() {}

  /// What one copy can read of some versions: its [DetailFiles#oldest], the key before which it
  /// gives them all, and then each one's key, snapshot and value.
  ///
  /// Of a value that was repeated, this copy may keep only the last version, and the one that gives
  /// a later file only the first. So what no readable snapshot tells apart is given as the last.
  public static byte[] lend(DetailFiles own, Wanted wanted) throws IOException {
    return read(own, wanted, Math.max(wanted.last, own.oldest()));
  }

  private static byte[] read(DetailFiles own, Wanted wanted, long through) throws IOException {
    List<DetailFile> files =
        own.files().stream()
            .filter(file -> file.first() <= through && file.last() >= wanted.first)
            .toList();
    var versions = new WireWriter();
    long end = wanted.fromKey;
    int wholeBytes = 0;
    try (var inputs = new OpenFiles(files)) {
      var merged = new MergedVersions(inputs.versionsWith(List.of()), wanted.fromKey);
      while (end != Versions.END && wholeBytes < REPLY_BYTES) {
        Versions at = merged.next();
        if (at == null || at.key > end) {
          end = at == null ? Versions.END : at.key;
          wholeBytes = versions.size();
        }
        boolean superseded =
            at != null && at.snapshot >= wanted.last && versions.size() > wholeBytes;
        if (at != null && at.snapshot >= wanted.first && at.snapshot <= through && !superseded) {
          versions.writeVarint(at.key);
          versions.writeVarint(Math.min(at.snapshot, wanted.last));
          versions.writeBytes(at.value());
        }
      }
    } catch (Refusal _) {
      // Another copy may have the keys from here on.
    }
    versions.truncate(wholeBytes);
    var out = new WireWriter();
    out.writeVarint(own.oldest());
    out.writeVarint(end);
    out.writeRaw(versions.toBytes());
    return out.toBytes();
  }

  /// Returns the files with a new one in place of a damaged one.
  ///
  /// @param donors gives what each other copy [lends][#lend]
  /// @throws Refusal as `DAMAGED`, if no copy can read some key
  public static DetailFiles mend(
      DetailFiles own,
      DetailFile damaged,
      long era,
      Function<Wanted, List<byte[]>> donors,
      Disk disk,
      StoreFile replacement)
      throws IOException {
    long oldest = own.oldest();
    try (var output = new DetailFormat.Writer(disk, replacement)) {
      for (long key = 0; key != Versions.END; ) {
        var wanted = new Wanted(era, damaged.first(), damaged.last(), key);
        var in =
            new WireReader(
                firstUseful(List.of(read(own, wanted, wanted.last)), wanted)
                    .or(() -> firstUseful(donors.apply(wanted), wanted))
                    .orElseThrow(
                        () -> damaged.file().damaged("is damaged, and no copy has what it held")));
        oldest = Math.max(oldest, in.readVarint());
        key = in.readVarint();
        while (in.hasMore()) {
          long versionKey = in.readVarint();
          long snapshot = in.readVarint();
          byte[] value = in.readBytes();
          output.add(versionKey, snapshot, value, 0, value.length);
        }
      }
      List<DetailFile> files = new ArrayList<>(own.files());
      files.set(files.indexOf(damaged), output.finish(damaged.first(), damaged.last()));
      return new DetailFiles(oldest, files);
    }
  }

  private static Optional<byte[]> firstUseful(List<byte[]> offers, Wanted wanted) {
    return offers.stream().filter(offer -> endOf(offer) > wanted.fromKey).findFirst();
  }

  private static long endOf(byte[] offer) {
    var in = new WireReader(offer);
    long _ = in.readVarint();
    return in.readVarint();
  }
}
