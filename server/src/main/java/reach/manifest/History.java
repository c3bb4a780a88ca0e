package reach.manifest;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// Names one unbroken sequence of the catalog's commits. Snapshots and segment numbers mean
/// something only within it.
///
/// @param id random, so that a catalog which starts afresh never repeats it
/// @param ancestors the histories that were ended by accepting a loss, oldest first
public record History(String id, List<Ancestor> ancestors) {
  /// An earlier history, which this one shares up to and including a snapshot.
  public record Ancestor(String id, long throughSnapshot) {}

  public History {
    ancestors = List.copyOf(ancestors);
  }

  public Optional<Ancestor> ancestor(String ancestorId) {
    return ancestors.stream().filter(ancestor -> ancestor.id().equals(ancestorId)).findAny();
  }

  /// Whether this is the other history, or comes after it.
  public boolean includes(String otherId) {
    return id.equals(otherId) || ancestor(otherId).isPresent();
  }

  /// Whether a [cluster's name][View#clusterName] is of this history, or of an ancestor.
  public boolean named(String cluster) {
    return cluster.startsWith(id)
        || ancestors.stream().anyMatch(ancestor -> cluster.startsWith(ancestor.id()));
  }

  public History fork(String nextId, long snapshot) {
    var ended = Stream.concat(ancestors.stream(), Stream.of(new Ancestor(id, snapshot)));
    return includes(nextId) ? this : new History(nextId, ended.toList());
  }
}
