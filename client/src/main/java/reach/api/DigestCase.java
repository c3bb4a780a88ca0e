package reach.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// What a cluster does with the letters of households that are digests or UUIDs. An operator
/// chooses one of the first three. The others describe what an earlier release stored.
public enum DigestCase {
  /// Folds them to lower case.
  LOWER,

  /// Folds them to upper case.
  UPPER,

  /// Changes nothing, so two spellings are two households.
  AS_WRITTEN,

  /// Takes lower case and refuses any other, in which a second feed may be stored.
  ONLY_LOWER,

  /// Takes upper case and refuses any other.
  ONLY_UPPER,

  /// Refuses them all, since the stored fingerprints do not show a case.
  UNKNOWN;

  /// Its name over HTTP, and in stored formats.
  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
