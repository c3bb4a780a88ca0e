package reach.store;

import java.util.BitSet;
import reach.sketch.Household;

/// What a store must know before it applies a slice: for each live change, whether its pair was
/// present at the snapshot before.
///
/// Each change has a *place*, which depends only on the slice. So the answers depend only on the
/// log, and any replica's serve the others, however it numbers households or arranges its files.
/// The places are cut into [#SHARES] by segment, so a replica that keeps to one share reads only
/// that share's lists.
public interface LookUps {
  int SHARES = 3;

  /// Gives a store the answers, from its own look-ups or from another replica's.
  @FunctionalInterface
  interface Source {
    /// The places whose pairs are present. It runs on the thread that applies, and must not block.
    ///
    /// @param lookUps valid until this returns
    BitSet present(long snapshot, LookUps lookUps);
  }

  record Pair(Household household, int segment) {}

  /// A digest of the store's identity, its snapshot, era and counts, and the slice. Answers fit
  /// only look-ups with the same digest.
  long digest();

  /// A share's first place. With [#SHARES] it gives the number of places.
  int startOf(int share);

  /// Searches this store for some places' pairs, and sets the bits of those that it has.
  void search(int[] places, BitSet present);

  Pair pairAt(int place);
}
