package reach.log;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reach.change.PairBatch;
import reach.change.Resharding;
import reach.cluster.GroupSet;
import reach.manifest.Layout;
import reach.manifest.client.ManifestClient;
import reach.sketch.Pieces;
import reach.sketch.Sharding;
import reach.sketch.Slicing;
import reach.wire.FormatLevel;

/// Slices new blocks so that every set of groups that follows the log finds its own by their bytes,
/// and no log node has to decode them. Any other slicing is slower to read, but gives the same
/// changes, so a writer's view may be out of date.
public record BlockSlicing(ManifestClient manifest, Sharding founding) {
  /// @param load that the pairs wait under
  public BlockParts of(byte[] shared, PairBatch pairs, long load) {
    Pieces pieces = piecesOfEverySet();
    return new BlockParts(shared, pairs.slices(slicing(pieces), load), pieces);
  }

  /// The same changes, sliced as [#of] would.
  BlockParts fit(BlockParts parts) {
    Pieces pieces = piecesOfEverySet();
    // Details divide by their segments, so the pieces of two sets cannot hold them.
    if (pieces != null
        && !Objects.equals(pieces, parts.pieces())
        && pieces.groups().size() > 1
        && Resharding.hasDetails(parts.slices())) {
      pieces = piecesOf(List.of(manifest.layout().sets().serving()));
    }
    return Objects.equals(pieces, parts.pieces())
        ? parts
        : new BlockParts(parts.shared(), Resharding.into(parts.slices(), slicing(pieces)), pieces);
  }

  private Slicing slicing(@Nullable Pieces pieces) {
    return pieces == null ? founding : pieces;
  }

  private @Nullable Pieces piecesOfEverySet() {
    Layout layout = manifest.layout();
    return layout.view().level() < FormatLevel.FOURTH ? null : piecesOf(layout.sets().all());
  }

  /// Null for the founding set's slices.
  private @Nullable Pieces piecesOf(List<GroupSet> sets) {
    List<Integer> groups =
        sets.reversed().stream()
            .map(GroupSet::size)
            .distinct()
            .limit(BlockFormat.MOST_SHARDINGS)
            .toList();
    return groups.equals(List.of(founding.groups())) ? null : new Pieces(founding.shards(), groups);
  }
}
