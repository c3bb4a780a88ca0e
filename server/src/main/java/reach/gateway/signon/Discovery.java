package reach.gateway.signon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.manifest.SignOn;

/// Reads what an issuer publishes, by OpenID Connect Discovery 1.0. It follows no redirect.
public final class Discovery {
  static final Duration TIMEOUT = Duration.ofSeconds(8);

  /// The keys go to every node with each view.
  private static final int MOST_BYTES = 128 << 10;

  private static final int MOST_QUOTED = 200;
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]");
  private static final JWKMatcher FOR_SIGNATURES =
      new JWKMatcher.Builder()
          .keyTypes(KeyType.RSA, KeyType.EC)
          .keyUses(KeyUse.SIGNATURE, null)
          .build();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Deadline deadline = Deadline.after(TIMEOUT);
  private final String issuer;

  private Discovery(String issuer) {
    this.issuer = issuer;
  }

  /// Refuses as `MALFORMED`, with the cause, if the issuer is down or its documents are wrong.
  public static SignOn.Published of(String issuer) {
    var discovery = new Discovery(issuer);
    try {
      return discovery.read();
    } catch (ParseException e) {
      throw new Refusal(
          Reason.MALFORMED,
          "%s does not publish what an OpenID Connect issuer does: %s"
              .formatted(issuer, quoted(e.getMessage())));
    } finally {
      discovery.http.shutdownNow();
    }
  }

  /// Whoever can alter the keys on their way can sign in, so plain HTTP stays on one machine.
  public static void checkIssuer(String issuer) {
    URI url = parse("issuer", issuer);
    require(
        url.getScheme().equals("https") || isOnLoopback(url),
        "issuer must begin with https://, unless it is on loopback");
    require(url.getRawQuery() == null, "issuer may have no query");
  }

  private SignOn.Published read() throws ParseException {
    Map<String, Object> document =
        JSONObjectUtils.parse(
            get(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration"));
    String named = JSONObjectUtils.getString(document, "issuer");
    require(
        issuer.equals(named),
        "the issuer calls itself %s, and issuer must be exactly that".formatted(quoted(named)));
    String keysUrl = endpoint(document, "jwks_uri");
    if (keysUrl == null) {
      throw new ParseException("jwks_uri is missing", 0);
    }
    List<Object> listed = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(get(keysUrl)), "keys");
    if (listed == null) {
      throw new ParseException("keys is missing", 0);
    }
    List<String> keys = listed.stream().flatMap(Discovery::forSignatures).sorted().toList();
    return new SignOn.Published(
        keys, endpoint(document, "authorization_endpoint"), endpoint(document, "token_endpoint"));
  }

  /// Nothing for a key that cannot be read, as section 5 of RFC 7517 asks.
  private static Stream<String> forSignatures(@Nullable Object listed) {
    try {
      JWK key = JWK.parse(Json.MAPPER.writeValueAsString(listed));
      return FOR_SIGNATURES.matches(key)
          ? Stream.of(key.toPublicJWK().toJSONString())
          : Stream.empty();
    } catch (ParseException | RuntimeException _) {
      return Stream.empty();
    }
  }

  private @Nullable String endpoint(Map<String, Object> document, String field)
      throws ParseException {
    String text = JSONObjectUtils.getString(document, field);
    if (text != null) {
      URI url = parse("the issuer's " + field, text);
      require(
          url.getScheme().equals("https")
              || (isOnLoopback(url) && isOnLoopback(URI.create(issuer))),
          "the issuer's " + field + " must begin with https://");
    }
    return text;
  }

  private static URI parse(String name, String text) {
    String rule =
        name + " must be a URL such as https://login.example.com, with no user or fragment";
    try {
      var url = new URI(text);
      require(
          ("https".equals(url.getScheme()) || "http".equals(url.getScheme()))
              && url.getHost() != null
              && url.getPort() <= 0xffff
              && url.getRawUserInfo() == null
              && url.getRawFragment() == null,
          rule);
      return url;
    } catch (URISyntaxException _) {
      throw new Refusal(Reason.MALFORMED, rule);
    }
  }

  private static boolean isOnLoopback(URI url) {
    return LOOPBACK.matcher(url.getHost()).matches();
  }

  private String get(String url) {
    var request = HttpRequest.newBuilder(URI.create(url)).header("Accept", "application/json");
    String cause;
    try {
      HttpResponse<String> answer =
          http.sendAsync(
                  request.build(), BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MOST_BYTES))
              .get(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS);
      if (answer.statusCode() == 200) {
        return answer.body();
      }
      cause = "it answered with status " + answer.statusCode();
    } catch (ExecutionException e) {
      cause =
          e.getCause() instanceof ConnectException
              ? "no connection could be made"
              : quoted(String.valueOf(e.getCause()));
    } catch (TimeoutException _) {
      cause = "it did not answer within " + TIMEOUT.toSeconds() + " s";
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      cause = "the gateway is stopping";
    }
    throw new Refusal(Reason.MALFORMED, "this gateway cannot read %s: %s".formatted(url, cause));
  }

  private static String quoted(@Nullable String text) {
    return Words.quoted(String.valueOf(text), MOST_QUOTED);
  }
}
