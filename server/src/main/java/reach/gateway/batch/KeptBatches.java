package reach.gateway.batch;

import java.time.Duration;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.gateway.http.Caller;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;

/// The latest batches that were overtaken, so that their senders can renew the fence and need not
/// upload them again. Opposite changes would wait for that upload, and on a slow link outlast it.
/// Any may be dropped. Thread-safe.
final class KeptBatches {
  private static final Duration KEPT_FOR = Duration.ofMinutes(1);
  private static final int OVERHEAD_BYTES = 1024;
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /// A batch that has been read and checked.
  ///
  /// @param parts without days, since the rules or the date may change before it is saved
  /// @param day the one that it names, if any
  record Sliced(
      BlockParts parts,
      ChangeRequest request,
      int rows,
      @Nullable LocalDate day,
      List<String> prefixes) {}

  /// @param cluster whose numbers for segments it has
  /// @param sender as it was when the batch was read
  private record Kept(Sliced batch, String cluster, Caller sender, Deadline expiry) {
    /// Its rows were checked against the sender's prefixes, and its key was signed then. Another
    /// sender's key would not fit, unless neither has prefixes.
    boolean holdsFor(Caller now) {
      return !Objects.equals(now.bearer(), sender.bearer())
          || (now.scope().prefixes().equals(sender.scope().prefixes())
              && now.owner().signer().equals(sender.owner().signer()));
    }

    long bytes() {
      return OVERHEAD_BYTES + batch.parts.bytes();
    }
  }

  private final LinkedHashMap<String, Kept> kept = new LinkedHashMap<>();
  private long bytes;

  /// Returns an ID that cannot be guessed.
  synchronized String keep(Sliced batch, String cluster, Caller sender) {
    String id = UUID.randomUUID().toString();
    var entry = new Kept(batch, cluster, sender, Deadline.after(KEPT_FOR));
    kept.put(id, entry);
    bytes += entry.bytes();
    trim();
    return id;
  }

  synchronized Optional<Sliced> find(String id, String cluster, Caller sender) {
    trim();
    return Optional.ofNullable(kept.get(id))
        .filter(entry -> entry.cluster.equals(cluster) && entry.holdsFor(sender))
        .map(Kept::batch);
  }

  synchronized void drop(String id) {
    Kept entry = kept.remove(id);
    bytes -= entry == null ? 0 : entry.bytes();
  }

  private void trim() {
    while (!kept.isEmpty()
        && (bytes > MOST_BYTES || kept.firstEntry().getValue().expiry.passed())) {
      drop(kept.firstEntry().getKey());
    }
  }
}
