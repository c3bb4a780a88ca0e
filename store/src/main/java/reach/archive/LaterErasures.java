package reach.archive;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import reach.base.Reason;
import reach.base.Refusal;

/// The erasures that a place knows of from after one of its backups.
///
/// @param skipUnreadable whether the operator will do without those that cannot be read
public record LaterErasures(Archive archive, ListName restored, boolean skipUnreadable) {
  /// Whether the place has a later backup.
  public boolean mayExist() {
    return !laterLists().isEmpty();
  }

  private List<ListName> laterLists() {
    return archive.lists().stream()
        .filter(
            list ->
                list.series() > restored.series()
                    || (list.series() == restored.series()
                        && list.snapshot() > restored.snapshot()))
        .toList();
  }

  /// Hands over the newest later backup of each series, since no erasure is forgotten within one.
  /// If that one is skipped, the one before it stands in.
  ///
  /// @param use refuses as `CONFLICT` if it cannot read a backup's erasures
  public void forEach(Consumer<Backup> use) {
    Set<Long> series = new HashSet<>();
    for (ListName list : laterLists().reversed()) {
      if (series.contains(list.series())) {
        continue;
      }
      try {
        use.accept(archive.readEither(list));
        series.add(list.series());
      } catch (Refusal cause) {
        if (cause.reason() != Reason.CONFLICT) {
          throw cause;
        }
        if (!skipUnreadable) {
          throw new Refusal(
              Reason.CONFLICT,
              "the erasures of the later backup of snapshot %d cannot be read: %s. To restore without them, add --skip-unreadable-erasures, and then send them again."
                  .formatted(list.snapshot(), cause.detail()));
        }
      }
    }
  }
}
