package reach.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import no.nav.security.mock.oauth2.OAuth2Config;
import no.nav.security.mock.oauth2.http.NettyWrapper;
import no.nav.security.mock.oauth2.http.OAuth2HttpRequestHandler;
import no.nav.security.mock.oauth2.http.OAuth2HttpResponse;
import no.nav.security.mock.oauth2.token.KeyProvider;
import no.nav.security.mock.oauth2.token.OAuth2TokenProvider;

/// An OpenID Connect provider on loopback. Its login page takes any user, with any claims.
public final class TestIssuer implements AutoCloseable {
  public static final String AUDIENCE = "reach";

  /// The library's own page loads fonts from the internet.
  private static final String LOGIN_PAGE =
      """
      <!doctype html><link rel="icon" href="data:,">
      <form method="post"><input name="username"><input name="claims"><button>Log in</button></form>
      """;

  /// The path, query and body of each request.
  public final List<String> requests = new CopyOnWriteArrayList<>();

  /// JSON to publish among its keys, with a comma after it.
  volatile String oddKeys = "";

  private final NettyWrapper server = new NettyWrapper();
  private final Path loginPage;
  private final String url;
  private volatile boolean isClosed;
  private volatile OAuth2TokenProvider signer;
  private volatile OAuth2HttpRequestHandler handler;

  public TestIssuer(Path dir) throws IOException {
    loginPage = Files.writeString(dir.resolve("login.html"), LOGIN_PAGE);
    replaceKey("RS256");
    server.start(
        InetAddress.getLoopbackAddress(),
        0,
        request -> {
          if (isClosed) {
            throw new IllegalStateException("the server has yet to close its port");
          }
          requests.add(request.getUrl() + " " + request.getBody());
          OAuth2HttpResponse reply = handler.getAuthorizationServer().invoke(request);
          return !request.getUrl().toString().endsWith("/jwks")
              ? reply
              : new OAuth2HttpResponse(
                  reply.getHeaders(),
                  reply.getStatus(),
                  reply.getBody().replaceFirst("\\[", "[" + oddKeys),
                  null);
        });
    url = "http://127.0.0.1:" + server.port() + "/default";
  }

  public String url() {
    return url;
  }

  /// Signs with a new key from now on, and withdraws the last.
  public void replaceKey(String algorithm) {
    signer = new OAuth2TokenProvider(new KeyProvider(List.of(), algorithm));
    handler =
        new OAuth2HttpRequestHandler(
            new OAuth2Config(true, loginPage.toString(), null, false, signer, Set.of(), server));
  }

  /// Each differs from all others, and lasts an hour.
  public String jwt(String subject, String... groups) {
    return jwtWith(Map.of("sub", subject, "groups", List.of(groups)));
  }

  /// With these claims in place of the usual ones. A null leaves one out.
  public String jwtWith(Map<String, ?> claims) {
    var all = new HashMap<String, Object>();
    all.putAll(Map.of("iss", url, "aud", AUDIENCE, "sub", "ann", "groups", List.of("planners")));
    all.put("jti", UUID.randomUUID().toString());
    all.putAll(claims);
    return signer.jwt(all, Duration.ofHours(1)).serialize();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      server.stop();
    }
  }
}
