package reach.gateway.signon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.broken;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Secrets;
import reach.manifest.SignOn;
import reach.manifest.Subject;
import reach.manifest.Token;

/// Checks JWTs against one setting and its keys. It never blocks, and any thread may use it.
public final class JwtVerifier {
  /// None has a shared secret, so a public key cannot pass for one.
  private static final Set<JWSAlgorithm> ALGORITHMS =
      Set.of(
          JWSAlgorithm.RS256,
          JWSAlgorithm.RS384,
          JWSAlgorithm.RS512,
          JWSAlgorithm.PS256,
          JWSAlgorithm.PS384,
          JWSAlgorithm.PS512,
          JWSAlgorithm.ES256,
          JWSAlgorithm.ES384,
          JWSAlgorithm.ES512);

  /// How far the issuer's clock may be ahead. An expiry is exact, as a token's is.
  private static final Duration SKEW = Duration.ofMinutes(1);

  /// As OpenID Connect has it.
  private static final int MOST_SUBJECT_CHARACTERS = 255;

  private static final int REMEMBERED_CHARACTERS = 4 << 20;

  private final SignOn setting;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  /// A request is checked several times, and one signature can take a millisecond.
  private final Cache<String, Identity> genuine =
      Caffeine.newBuilder()
          .maximumWeight(REMEMBERED_CHARACTERS)
          .<String, Identity>weigher((jwt, _) -> jwt.length())
          .executor(Runnable::run)
          .build();

  public JwtVerifier(SignOn setting) {
    this.setting = setting;
    var keys = new ArrayList<JWK>();
    try {
      for (String key : setting.published().keys()) {
        keys.add(JWK.parse(key));
      }
    } catch (ParseException e) {
      throw broken("the catalog has a key that cannot be read: " + e.getMessage());
    }
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(new JWKSet(keys))));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWTClaimsSetVerifier((_, _) -> {});
  }

  public SignOn setting() {
    return setting;
  }

  /// Refuses as `UNAUTHENTICATED` a JWT that no key could make right.
  ///
  /// @return empty if none of the known keys has signed it
  public Optional<Identity> verify(String jwt) {
    Identity known = genuine.getIfPresent(jwt);
    if (known != null) {
      requireNotExpired(known.endMillis());
      return Optional.of(known);
    }
    Identity identity;
    try {
      SignedJWT signed = SignedJWT.parse(jwt);
      check(
          ALGORITHMS.contains(signed.getHeader().getAlgorithm()), "must be signed by RSA or ECDSA");
      // The claims come first, so that a stale or foreign JWT causes no call to the issuer.
      identity = identityIn(signed.getJWTClaimsSet());
      var _ = processor.process(signed, null);
    } catch (Refusal refusal) {
      throw refusal;
    } catch (ParseException | RuntimeException _) {
      throw new Refusal(Reason.UNAUTHENTICATED, "the token is wrong, and is no signed JWT");
    } catch (BadJOSEException | JOSEException _) {
      return Optional.empty();
    }
    genuine.put(jwt, identity);
    return Optional.of(identity);
  }

  // The library's times are Dates.
  @SuppressWarnings("JavaUtilDate")
  private Identity identityIn(JWTClaimsSet claims) {
    check(setting.issuer().equals(claims.getIssuer()), "is from another issuer");
    check(claims.getAudience().contains(setting.audience()), "is for another audience");
    String subject = claims.getSubject();
    check(
        subject != null && !subject.isEmpty() && subject.length() <= MOST_SUBJECT_CHARACTERS,
        "needs a sub of 1 to " + MOST_SUBJECT_CHARACTERS + " characters");
    check(claims.getExpirationTime() != null, "has no exp");
    long endMillis = claims.getExpirationTime().getTime();
    requireNotExpired(endMillis);
    check(
        hasCome(claims.getNotBeforeTime()) && hasCome(claims.getIssueTime()),
        "is not valid yet; check the clocks");

    List<?> groups = groupsIn(claims);
    String name = Subject.PREFIX + escaped(subject);
    String id = Token.digest(setting.issuer() + " " + name);
    return new Identity(
        id,
        name,
        groups,
        setting.grants().stream().filter(grant -> groups.contains(grant.group())).toList(),
        Secrets.derive(setting.salt(), id),
        endMillis,
        setting.former());
  }

  private static boolean hasCome(@Nullable Date time) {
    return time == null || time.toInstant().isBefore(Instant.now().plus(SKEW));
  }

  public static void requireNotExpired(long endMillis) {
    check(System.currentTimeMillis() < endMillis, "has expired");
  }

  /// A claim's own name may have dots, as a URL does. Otherwise they lead into objects.
  private List<?> groupsIn(JWTClaimsSet claims) {
    Object found = claims.getClaim(setting.groupsClaim());
    if (found == null) {
      found = claims.getClaims();
      for (String step : setting.groupsClaim().split("\\.", -1)) {
        found = found instanceof Map<?, ?> fields ? fields.get(step) : null;
      }
    }
    return switch (found) {
      case List<?> groups -> groups;
      case String group -> List.of(group);
      case null, default -> List.of();
    };
  }

  /// As in a URL, so that a subject is one word of a log's line.
  private static String escaped(String subject) {
    var text = new StringBuilder();
    for (byte each : subject.getBytes(UTF_8)) {
      boolean isPlain = each > ' ' && each <= '~' && each != '"' && each != '%';
      text.append(isPlain ? Character.toString(each) : "%%%02X".formatted(each));
    }
    return text.toString();
  }

  private static void check(boolean condition, String fault) {
    if (!condition) {
      throw new Refusal(Reason.UNAUTHENTICATED, "the JWT " + fault);
    }
  }
}
