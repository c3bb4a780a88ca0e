package reach.store.details;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import reach.store.file.StoreFile;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The details' part of a store's index. It is written as `oldest`, the number of files, and each
/// one's salt, first and last snapshots, whether it is bloated, and its pages.
///
/// @param oldest versions that only earlier snapshots had may be gone
/// @param files oldest first
public record DetailFiles(long oldest, List<DetailFile> files) {
  public static final DetailFiles NONE = new DetailFiles(0, List.of());

  /// The last snapshot of which the files have versions.
  long last() {
    return files.isEmpty() ? 0 : files.getLast().last();
  }

  public void write(WireWriter out) {
    out.writeVarint(oldest);
    out.writeVarint(files.size());
    for (DetailFile each : files) {
      out.writeVarint(each.file().salt());
      out.writeVarint(each.first());
      out.writeVarint(each.last());
      out.writeBoolean(each.bloated());
      out.writeVarint(each.pages());
    }
  }

  public static DetailFiles read(WireReader in, Path folder) {
    long oldest = in.readVarint();
    List<DetailFile> files = new ArrayList<>();
    for (int left = in.readCount(1); left > 0; left--) {
      var file = new StoreFile(folder, StoreFile.Kind.DETAILS, in.readVarint());
      files.add(
          new DetailFile(
              file, in.readVarint(), in.readVarint(), in.readBoolean(), (int) in.readVarint()));
    }
    return new DetailFiles(oldest, files);
  }
}
