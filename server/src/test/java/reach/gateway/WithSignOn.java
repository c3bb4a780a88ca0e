package reach.gateway;

import static reach.gateway.TestGateway.json;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.SignOn;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// A gateway that accepts the JWTs of a provider on loopback.
abstract class WithSignOn extends WithGateway {
  static final String PAIRS = "segment,household\n";
  static final String PLANNERS = "{'group':'planners','role':'planner'}";
  static final String GRANTS =
      PLANNERS
          + """
          ,{'group':'producers','role':'producer'},{'group':'operators','role':'operator'},
          {'group':'erasers','role':'eraser'},{'group':'backups','role':'backup'},
          {'group':'acme','role':'producer','prefixes':['acme/']},
          {'group':'zenith','role':'producer','prefixes':['zenith/']},
          {'group':'geo','role':'planner','prefixes':['geo/']},
          {'group':'cars','role':'planner','prefixes':['cars/']}""";

  TestIssuer issuer;

  @BeforeEach
  void turnOn() throws IOException {
    issuer = new TestIssuer(dir);
    server.found(FormatLevel.NEWEST);
    json(set(GRANTS, ""), 200);
  }

  @AfterEach
  void stopIssuer() {
    issuer.close();
  }

  SignOn setting() {
    return server.machine.layout().view().signOn();
  }

  HttpResponse<String> set(String grants, String more) {
    return asOperator("POST /v1/sign-on", body(issuer.url(), grants, more));
  }

  static String body(String url, String grants, String more) {
    return "{'issuer':'%s','audience':'reach','grants':[%s]%s}".formatted(url, grants, more);
  }

  HttpResponse<String> snapshot(String token) {
    return call("GET /v1/snapshot", token, "");
  }

  HttpResponse<String> asOperator(String route, String body) {
    return call(route, TestGateway.TOKEN, body);
  }

  HttpResponse<String> call(String route, String token, String body, String... headers) {
    String[] parts = route.replaceAll("\\{\\w+}", "nobody").split(" ", -1);
    var request =
        server
            .anonymous(parts[1])
            .header("Authorization", "Bearer " + token)
            .method(parts[0], BodyPublishers.ofString(body.replace('\'', '"')));
    return server.send(headers.length == 0 ? request : request.headers(headers));
  }

  Outcome apply(Command command) {
    byte[] outcome = server.machine.apply(Versioned.write(new Envelope(0, command)));
    return Versioned.read(outcome, Outcome.class);
  }
}
