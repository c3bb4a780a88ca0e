package reach.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// A credential for the HTTP interface. The secret itself is stored nowhere.
///
/// @param sha256 of the secret, in hexadecimal
/// @param team absent if it may use every segment
/// @param term absent if it never expires
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Token(
    String name, Role role, String sha256, @Nullable Team team, @Nullable Term term) {
  /// What a token's bearer does.
  public enum Role {
    PLANNER,
    PRODUCER,
    OPERATOR,
    /// From format level 9 on, as is the next.
    ERASER,
    BACKUP;

    /// The role with this [#label].
    public static Role labelled(String label) {
      return Arrays.stream(values())
          .filter(role -> role.label().equals(label))
          .findAny()
          .orElseThrow(
              () ->
                  new Refusal(
                      Reason.MALFORMED,
                      "role must be planner, producer, operator, eraser or backup"));
    }

    /// Whether it is for one job, and may not even read the cluster's status.
    public boolean isNarrow() {
      return this == ERASER || this == BACKUP;
    }

    /// The other roles' work concerns every segment.
    void requireToTakePrefixes() {
      require(this == PLANNER || this == PRODUCER, tokenInWords() + " cannot have prefixes");
    }

    public String tokenInWords() {
      return (this == OPERATOR || this == ERASER ? "an " : "a ") + label() + " token";
    }

    /// The role as requests and people write it.
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /// What keeps a token to some segments.
  ///
  /// @param salt random, and shown to no client. It sets the token's keys and loads apart, also
  ///   from those of an earlier token with its name.
  public record Team(List<String> prefixes, String salt) {
    static final int MAX_PREFIXES = 32;

    public Team {
      require(
          !prefixes.isEmpty() && prefixes.size() <= MAX_PREFIXES,
          "a token has 1 to " + MAX_PREFIXES + " prefixes; leave them out to allow all segments");
    }
  }

  /// How long a token lasts. Its end is by the wall clock, as a certificate's is, since the
  /// catalog's time stands still while the cluster is down.
  public record Term(int seconds, long endMillis) {
    public static Term fromNow(int seconds) {
      return new Term(seconds, Instant.now().plusSeconds(seconds).toEpochMilli());
    }
  }

  /// For every segment, and for good.
  public Token(String name, Role role, String sha256) {
    this(name, role, sha256, null, null);
  }

  public Token {
    if (team != null) {
      role.requireToTakePrefixes();
    }
    require(
        name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}"),
        "a token's name is 1 to 64 letters, digits, dots, dashes or underscores, and starts with a"
            + " letter or digit");
  }

  public boolean hasExpired() {
    return hasExpiredAt(Instant.now());
  }

  public boolean hasExpiredAt(Instant time) {
    return time.toEpochMilli() >= endMillis();
  }

  public long endMillis() {
    return term == null ? Long.MAX_VALUE : term.endMillis();
  }

  public Token withSecret(String secret) {
    return new Token(name, role, digest(secret), team, term);
  }

  public static String digest(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
