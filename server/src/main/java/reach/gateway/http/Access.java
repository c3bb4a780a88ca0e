package reach.gateway.http;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.api.Bearer;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.FoundingToken;
import reach.cluster.IssuedSecrets;
import reach.gateway.signon.Identity;
import reach.gateway.signon.Subjects;
import reach.manifest.SignOn;
import reach.manifest.Subject;
import reach.manifest.Token;
import reach.manifest.client.Authenticator;
import reach.runtime.Timing;

/// Checks bearer tokens and JWTs, and decides which routes each may use and which segments it sees.
/// The founding token and the metrics token work even without the catalog.
public record Access(
    FoundingToken foundingToken, IssuedSecrets tags, Authenticator tokens, Subjects subjects) {

  /// A healthy catalog answers within this, so most requests never have their body read early.
  private static final Duration FIRST_TRY = Duration.ofMillis(100);

  /// The routes that are known to keep to a [Caller]'s scope. Any other refuses a token with
  /// prefixes.
  private static final Set<String> TEAM_ROUTES =
      Set.of(
          "POST /v1/batches",
          "POST /v1/loads",
          "GET /v1/loads/{id}",
          "POST /v1/loads/{id}/commit",
          "DELETE /v1/loads/{id}",
          "POST /v1/deletions",
          "POST /v1/reverts",
          "POST /v1/details",
          "GET /v1/feeds/{name}",
          "POST /v1/feeds/{name}",
          "POST /v1/plans",
          "POST /v1/reach",
          "GET /v1/segments",
          "GET /v1/segment-ids",
          "GET /v1/snapshot",
          "GET /v1/history",
          "GET /v1/history/snapshot",
          "GET /v1/fence",
          "GET /v1/sketch-specs/current",
          "GET /v1/digests",
          "GET /v1/pin-period",
          "GET /v1/status",
          "GET /v1/voters",
          "GET /metrics");

  /// What a route asks of a token.
  public enum Right {
    METRICS,
    STATUS,
    /// To read what a client needs for any change, and its own history.
    BASICS,
    READ,
    SEARCH,
    PLAN,
    PRODUCE,
    /// To delete and revert whole segments.
    OWN,
    ERASE,
    BACK_UP,
    OPERATE;

    boolean heldBy(Token token) {
      return heldBy(token.role(), token.team() != null);
    }

    boolean heldBy(SignOn.Grant grant) {
      return heldBy(grant.role(), grant.prefixes() != null);
    }

    private boolean heldBy(Token.Role role, boolean hasPrefixes) {
      boolean ownsItsSegments = role == Token.Role.PRODUCER && hasPrefixes;
      return role == Token.Role.OPERATOR
          || switch (this) {
            case BASICS -> true;
            case METRICS, STATUS, READ -> !role.isNarrow();
            case SEARCH -> role == Token.Role.PLANNER || ownsItsSegments;
            case PLAN -> role == Token.Role.PLANNER;
            case PRODUCE -> role == Token.Role.PRODUCER;
            case OWN -> ownsItsSegments;
            case ERASE -> role == Token.Role.ERASER;
            case BACK_UP -> role == Token.Role.BACKUP;
            case OPERATE -> false;
          };
    }

    /// Status and metrics are what tell an operator of a lost quorum, so they are served during it.
    boolean outlastsQuorum() {
      return this == METRICS || this == STATUS;
    }
  }

  /// @param route a method and a path
  /// @param deadline is asked for only if the catalog is slow
  /// @param onName hears the name of a valid token, even one that lacks the right
  Caller check(
      @Nullable String authorization,
      String route,
      Right right,
      Supplier<Deadline> deadline,
      Consumer<String> onName) {
    String secret = Bearer.tokenIn(authorization);
    if (foundingToken.is(secret)) {
      onName.accept("(founding)");
      return Caller.UNLIMITED;
    }
    if (foundingToken.isMetricsToken(secret)) {
      onName.accept("(metrics)");
      if (right != Right.METRICS) {
        throw new Refusal(Reason.FORBIDDEN, "the metrics token may only read /metrics");
      }
      return Caller.UNLIMITED;
    }
    boolean isJwt = Bearer.looksLikeJwt(secret);
    Optional<Token> issued =
        isJwt ? Optional.empty() : fromCatalog(end -> tokens.authenticate(secret, end), deadline);
    // The roll that replaces the founding token asks for the status before this gateway restarts.
    if (issued.isEmpty() && right == Right.STATUS && foundingToken.isNext(secret)) {
      onName.accept("(founding)");
      return Caller.UNLIMITED;
    }
    if (isJwt) {
      return checkJwt(secret, route, right, deadline, onName);
    }
    Token token = issued.orElseThrow(Access::noSuchToken);
    onName.accept(token.name());
    if (tags.hasEnded(secret)) {
      throw new Refusal(
          Reason.UNAUTHENTICATED,
          "the token ended when the cluster's authority was replaced; an operator must revoke it and issue another");
    }
    if (!right.heldBy(token)) {
      throw new Refusal(Reason.FORBIDDEN, token.role().tokenInWords() + " may not do this");
    }
    return admitted(Caller.of(token), route);
  }

  /// As with tokens, a new grant counts at once, and one that has ended for a second more.
  private Caller checkJwt(
      String jwt, String route, Right right, Supplier<Deadline> deadline, Consumer<String> onName) {
    Function<Identity, Caller> admit =
        identity -> {
          onName.accept(identity.name());
          return admitted(Caller.of(identity, right), route);
        };
    var _ = fromCatalog(tokens::recentView, deadline);
    try {
      return admit.apply(subjects.identify(jwt));
    } catch (Refusal _) {
      var _ = fromCatalog(tokens.manifest()::head, deadline);
      return admit.apply(subjects.identify(jwt, deadline));
    }
  }

  private static Caller admitted(Caller caller, String route) {
    if (caller.isTeam() && !TEAM_ROUTES.contains(route)) {
      throw new Refusal(Reason.FORBIDDEN, "a token with prefixes may not do this");
    }
    return caller;
  }

  /// For a caller that has passed [#check] with the same arguments. A subject must still have the
  /// very grants by which its request was read.
  void checkAgain(
      Caller caller,
      @Nullable String authorization,
      String route,
      Right right,
      Supplier<Deadline> deadline) {
    if (caller.subject() == null) {
      var _ = check(authorization, route, right, deadline, _ -> {});
    } else {
      var _ = fromCatalog(tokens::recentView, deadline);
      refuseIfKnownToHaveEnded(caller);
      var _ = subjects.identify(Bearer.tokenIn(authorization));
    }
  }

  /// A subject whose grants changed under its request may have others that cover it. Only a new
  /// reading can tell, so its client must not take the refusal as final. Never blocks.
  Refusal retryableIfStillAdmitted(
      Refusal refusal, @Nullable String authorization, String route, Right right) {
    String secret = Bearer.tokenIn(authorization);
    if (refusal.reason() != Reason.UNAUTHENTICATED || !Bearer.looksLikeJwt(secret)) {
      return refusal;
    }
    try {
      var _ = admitted(Caller.of(subjects.identify(secret), right), route);
    } catch (Refusal _) {
      return refusal;
    }
    return new Refusal(
        Reason.UNAVAILABLE,
        "the JWT's grants changed, or it expired, during the request; send it again");
  }

  /// What a request's sender takes its turns as: the token as it was sent, or a JWT's subject, who
  /// could have any number of them. Never blocks.
  public String senderOf(@Nullable String authorization) {
    String header = String.valueOf(authorization);
    String token = header.substring(header.lastIndexOf(' ') + 1);
    try {
      // No token holds a space.
      return Bearer.looksLikeJwt(token) ? " " + subjects.identify(token).id() : token;
    } catch (Refusal _) {
      return token;
    }
  }

  /// For a caller that has passed [#check]. Never blocks.
  void refuseIfKnownToHaveEnded(Caller caller) {
    Subject subject = caller.subject();
    if (subject != null) {
      subjects.refuseIfKnownToHaveEnded(subject);
      return;
    }
    String bearer = caller.bearer();
    if (bearer != null && tokens.isKnownToHaveEnded(bearer)) {
      throw noSuchToken();
    }
  }

  private static Refusal noSuchToken() {
    return new Refusal(Reason.UNAUTHENTICATED, "the token is wrong or revoked, or has expired");
  }

  private <T> T fromCatalog(Function<Deadline, T> read, Supplier<Deadline> deadline) {
    try {
      return read.apply(Deadline.after(FIRST_TRY));
    } catch (Refusal _) {
      Optional<String> lostQuorum = tokens.manifest().lostQuorum();
      if (lostQuorum.isPresent()) {
        throw new Refusal(Reason.UNAVAILABLE, lostQuorum.get());
      }
      return read.apply(deadline.get().atMost(Timing.LONG_TIMEOUT));
    }
  }
}
