package reach.gateway;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.api.Bearer;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.FoundingToken;
import reach.manifest.Authenticator;
import reach.manifest.Token;
import reach.runtime.Timing;

/// Checks bearer tokens. The founding token and the metrics token work even without the catalog.
record Access(FoundingToken foundingToken, Authenticator tokens) {

  /// A healthy catalog answers within this, so most requests never have their body read early.
  private static final Duration FIRST_TRY = Duration.ofMillis(100);

  /// What a route asks of a token.
  enum Right {
    METRICS,
    STATUS,
    READ,
    PLAN,
    PRODUCE,
    OPERATE;

    boolean heldBy(Token.Role role) {
      return switch (this) {
        case METRICS, STATUS, READ -> true;
        case PLAN -> role != Token.Role.PRODUCER;
        case PRODUCE -> role != Token.Role.PLANNER;
        case OPERATE -> role == Token.Role.OPERATOR;
      };
    }

    /// Status and metrics are what tell an operator of a lost quorum, so they are served during it.
    boolean outlastsQuorum() {
      return this == METRICS || this == STATUS;
    }
  }

  /// @param deadline is asked for only if the catalog is slow
  /// @param onName hears the name of a valid token, even one that lacks the right
  void check(
      @Nullable String authorization,
      Right right,
      Supplier<Deadline> deadline,
      Consumer<String> onName) {
    String secret = Bearer.tokenIn(authorization);
    if (foundingToken.is(secret)) {
      onName.accept("(founding)");
      return;
    }
    if (foundingToken.isMetricsToken(secret)) {
      onName.accept("(metrics)");
      if (right != Right.METRICS) {
        throw new Refusal(Reason.FORBIDDEN, "the metrics token may only read /metrics");
      }
      return;
    }
    Token token =
        find(secret, deadline)
            .orElseThrow(
                () -> new Refusal(Reason.UNAUTHENTICATED, "the token is wrong or revoked"));
    onName.accept(token.name());
    if (!right.heldBy(token.role())) {
      throw new Refusal(Reason.FORBIDDEN, "a " + token.role().label() + " token may not do this");
    }
  }

  private Optional<Token> find(String secret, Supplier<Deadline> deadline) {
    try {
      return tokens.authenticate(secret, Deadline.after(FIRST_TRY));
    } catch (Refusal _) {
      Optional<String> lostQuorum = tokens.manifest().lostQuorum();
      if (lostQuorum.isPresent()) {
        throw new Refusal(Reason.UNAVAILABLE, lostQuorum.get());
      }
      return tokens.authenticate(secret, deadline.get().atMost(Timing.LONG_TIMEOUT));
    }
  }
}
