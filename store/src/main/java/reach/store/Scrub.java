package reach.store;

import java.io.IOException;

/// One check of a whole store, in steps of some milliseconds. It holds nothing between them, so it
/// may be spread over days, or abandoned. For one thread.
@FunctionalInterface
public interface Scrub {
  /// What is checked, in order.
  enum Stage {
    /// The checksums of every stored byte.
    FILES,

    /// Each size against its list, and each degree against its row. This costs far more.
    COUNTS,

    DONE
  }

  /// Checks a little more, and returns the stage that it has reached. A step that fails is repeated
  /// by the next call.
  Stage step() throws IOException;

  default void finish() throws IOException {
    Stage stage;
    do {
      stage = step();
    } while (stage != Stage.DONE);
  }
}
