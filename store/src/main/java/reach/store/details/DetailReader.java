package reach.store.details;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Detail;
import reach.change.DetailColumn;

/// One group's details at one snapshot. For one thread.
public final class DetailReader implements Closeable {
  /// Takes a segment's value: `length` bytes from `offset` on.
  @FunctionalInterface
  public interface Visitor {
    void visit(int segment, byte[] bytes, int offset, int length);
  }

  private final OpenFiles files;
  private final List<UnflushedColumn> unflushed;
  private final long snapshot;

  DetailReader(OpenFiles files, List<UnflushedColumn> unflushed, long snapshot) {
    this.files = files;
    this.unflushed = unflushed;
    this.snapshot = snapshot;
  }

  /// The values of those of some ascending segments that have one.
  public DetailColumn find(Detail detail, int[] segments) {
    List<Versions> newestFirst = files.versionsWith(unflushed).reversed();
    var column = new DetailColumn.Builder(detail);
    for (int segment : segments) {
      long key = Versions.keyOf(detail, segment);
      for (Versions source : newestFirst) {
        source.seek(key);
        while (source.key == key && source.snapshot > snapshot) {
          source.next();
        }
        if (source.key == key) {
          if (source.length > 0) {
            column.add(segment, source.value());
          }
          break;
        }
      }
    }
    return column.build();
  }

  /// Visits every segment that has a value, in ascending order.
  public void forEach(Detail detail, Visitor visitor) {
    forEach(detail, 0, Integer.MAX_VALUE, visitor);
  }

  /// The same for the segments from one number through another.
  public void forEach(Detail detail, int from, int through, Visitor visitor) {
    var merged = new MergedVersions(files.versionsWith(unflushed), Versions.keyOf(detail, from));
    long last = Versions.keyOf(detail, through);
    long settled = -1;
    for (Versions at; (at = merged.next()) != null && at.key <= last; ) {
      if (at.key != settled && at.snapshot <= snapshot) {
        settled = at.key;
        if (at.length > 0) {
          visitor.visit((int) at.key, at.bytes, at.offset, at.length);
        }
      }
    }
  }

  /// The segments that have any detail.
  public RoaringBitmap described() {
    var segments = new RoaringBitmap();
    for (Detail detail : Detail.values()) {
      forEach(detail, (segment, _, _, _) -> segments.add(segment));
    }
    return segments;
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
