package reach.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// The text in which a cluster hashes the digests of one length. It converts those that are written
/// in another, so that each is one household.
public enum DigestForm {
  HEX,

  /// With `+`, `/` and padding.
  BASE64,

  /// With `-`, `_` and padding.
  BASE64URL,

  BASE64_UNPADDED,
  BASE64URL_UNPADDED,

  /// Converts nothing, so two forms are two households.
  AS_WRITTEN,

  /// Converts nothing, since what an earlier release stored does not show its form.
  UNKNOWN;

  /// Whether it is an encoding, and so has the others converted to it.
  public boolean converts() {
    return this != AS_WRITTEN && this != UNKNOWN;
  }

  /// Whether it is Base64 with no padding, which any random ID may look like.
  public boolean lacksPadding() {
    return this == BASE64_UNPADDED || this == BASE64URL_UNPADDED;
  }

  /// Its name over HTTP, and in stored formats.
  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
