package reach.load;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import reach.api.OpenLoad;
import reach.api.SegmentList;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.ReachClient;

/// The calls by which a [Replacer] replaces all the segments under a prefix.
public interface PrefixRefresh {
  /// Opens a load whose commit also empties the segments that it does not name.
  OpenLoad openLoad();

  /// Those that had pairs when the refresh began.
  List<SegmentList.Entry> segments();

  /// Those that have pairs now.
  List<SegmentList.Entry> segmentsNow();

  /// Returns the first snapshot in which they are all empty.
  long empty(List<String> segments);

  /// @param began the snapshot from before the refresh
  static PrefixRefresh of(ReachClient client, String prefix, long began) {
    return new PrefixRefresh() {
      @Override
      public OpenLoad openLoad() {
        return client.openLoad(prefix);
      }

      @Override
      public List<SegmentList.Entry> segments() {
        try {
          return SegmentParts.list(client, prefix, began);
        } catch (Refusal refusal) {
          if (refusal.reason() == Reason.SNAPSHOT_EXPIRED) {
            // Checking the files took longer than a pin lasts. Nothing is committed yet.
            return segmentsNow();
          }
          throw refusal.reason() == Reason.FORBIDDEN
              ? new Refusal(
                  Reason.FORBIDDEN,
                  "the prefix is too large for one commit, and splitting its refresh needs a token that may search and delete there")
              : refusal;
        }
      }

      @Override
      public List<SegmentList.Entry> segmentsNow() {
        return SegmentParts.list(client, prefix, null);
      }

      @Override
      public long empty(List<String> segments) {
        var snapshot = new AtomicLong();
        SegmentParts.change(segments, some -> snapshot.set(client.deleteSegments(some)));
        return snapshot.get();
      }
    };
  }
}
