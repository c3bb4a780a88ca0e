package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ManifestClient;
import reach.manifest.Token;

/// Checks bearer tokens. The founding token is an operator's, and works even without the catalog.
final class Access {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /// A healthy catalog answers within this, so most requests never have their body read early.
  private static final Duration FIRST_TRY = Duration.ofMillis(100);

  private static final Pattern BEARER = Pattern.compile("Bearer +(\\S+)", Pattern.CASE_INSENSITIVE);

  private final byte[] foundingToken;
  private final ManifestClient manifest;

  /// What a route asks of a token.
  enum Right {
    READ,
    PLAN,
    PRODUCE,
    OPERATE;

    boolean heldBy(Token.Role role) {
      return switch (role) {
        case PLANNER -> this == READ || this == PLAN;
        case PRODUCER -> this == READ || this == PRODUCE;
        case OPERATOR -> true;
      };
    }
  }

  Access(String foundingToken, ManifestClient manifest) {
    this.foundingToken = foundingToken.getBytes(UTF_8);
    this.manifest = manifest;
  }

  static String nameOf(Token.Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  /// @param lane bounds the threads that wait for the catalog here
  void check(@Nullable String authorization, Right right, Lane lane, Patience patience) {
    Matcher bearer = BEARER.matcher(authorization == null ? "" : authorization);
    if (!bearer.matches()) {
      throw new Refusal(
          Reason.UNAUTHENTICATED, "the request needs the header Authorization: Bearer <token>");
    }
    Token.Role role = roleOf(bearer.group(1), lane, patience);
    if (!right.heldBy(role)) {
      throw new Refusal(Reason.FORBIDDEN, "a " + nameOf(role) + " token may not do this");
    }
  }

  private Token.Role roleOf(String secret, Lane lane, Patience patience) {
    // The time that this takes depends only on the length of its first argument.
    if (MessageDigest.isEqual(secret.getBytes(UTF_8), foundingToken)) {
      return Token.Role.OPERATOR;
    }
    try (var _ = lane.enter(0, () -> {}, patience::check)) {
      return find(secret, patience)
          .orElseThrow(() -> new Refusal(Reason.UNAUTHENTICATED, "the token is wrong or revoked"))
          .role();
    }
  }

  private Optional<Token> find(String secret, Patience patience) {
    try {
      return manifest.authenticate(secret, Deadline.after(FIRST_TRY));
    } catch (Refusal _) {
      patience.waited(FIRST_TRY);
      return manifest.authenticate(secret, patience.atMost(TIMEOUT));
    }
  }
}
