package reach.expiry;

import static java.util.Objects.requireNonNullElse;

import reach.log.BlockParts;
import reach.manifest.Expiry;

/// The records of a change as the rules have them, and the terms on which they may be committed.
public record DatedParts(BlockParts parts, Expiry.Terms terms) {
  /// How many rows were dropped.
  public int expired() {
    return requireNonNullElse(terms.expired(), 0);
  }
}
