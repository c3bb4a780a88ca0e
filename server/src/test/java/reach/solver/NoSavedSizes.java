package reach.solver;

import java.nio.file.Path;
import reach.runtime.Stamps;
import reach.runtime.SystemDisk;

/// For standing sizes that start without any.
final class NoSavedSizes {
  static final SavedSizes NONE =
      new SavedSizes(new SystemDisk(), Path.of("target/no-saved-sizes"), Stamps.NONE);

  private NoSavedSizes() {}
}
