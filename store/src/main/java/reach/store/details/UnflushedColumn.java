package reach.store.details;

import java.util.Arrays;
import reach.change.DetailColumn;

/// The versions that one snapshot made of one detail, while they are only in the heap.
record UnflushedColumn(long snapshot, DetailColumn column) {
  Versions versions() {
    var versions =
        new Versions() {
          private int place = -1;

          @Override
          void next() {
            moveTo(place + 1);
          }

          @Override
          void seek(long wanted) {
            if (key < wanted) {
              long segment = wanted - keyOf(column.detail(), 0);
              int found =
                  segment > Integer.MAX_VALUE
                      ? column.size()
                      : Arrays.binarySearch(column.segments(), (int) Math.max(0, segment));
              moveTo(found < 0 ? ~found : found);
            }
          }

          private void moveTo(int next) {
            place = next;
            if (place >= column.size()) {
              key = END;
              return;
            }
            key = keyOf(column.detail(), column.segments()[place]);
            offset = column.starts()[place];
            length = column.starts()[place + 1] - offset;
          }
        };
    versions.snapshot = snapshot;
    versions.bytes = column.values();
    return versions;
  }
}
