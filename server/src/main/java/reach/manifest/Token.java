package reach.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;

/// A credential for the HTTP interface. The secret itself is stored nowhere.
///
/// @param sha256 of the secret, in hexadecimal
public record Token(String name, Role role, String sha256) {
  /// What a token's bearer does.
  public enum Role {
    PLANNER,
    PRODUCER,
    OPERATOR;

    /// The role as requests and people write it.
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Token {
    require(
        name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
        "a token's name is 1 to 64 letters, digits, dots, dashes or underscores, and starts with a"
            + " letter or digit");
  }

  static String digest(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
