package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.http.HandlerType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.gateway.admin.BackupRoutes;
import reach.gateway.admin.ControlRoutes;
import reach.gateway.admin.DigestRoutes;
import reach.gateway.admin.FeedRoutes;
import reach.gateway.admin.PinRoutes;
import reach.gateway.admin.SignOnRoutes;
import reach.gateway.admin.TokenRoutes;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Shape;
import reach.gateway.query.Questions;
import reach.gateway.removal.DeletionRoute;
import reach.gateway.removal.ErasureRoutes;
import reach.gateway.removal.ExpiryRoutes;
import reach.gateway.replace.LoadRoutes;
import reach.gateway.replace.RevertRoute;
import tools.jackson.databind.JsonNode;

/// Holds the description's routes and requests to the server. [Api] does the same for the answers
/// that every other test gets.
class OpenApiTest extends WithGateway {
  static Stream<String> routes(TestGateway server) {
    return server.gateway.server().unsafe.internalRouter.allHttpHandlers().stream()
        .map(handler -> handler.endpoint)
        .filter(endpoint -> endpoint.method.isHttpMethod())
        .filter(endpoint -> !endpoint.method.equals(HandlerType.HEAD))
        .map(endpoint -> endpoint.method + " " + endpoint.path);
  }

  @Test
  void describesExactlyTheServersRoutes() {
    List<String> described = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : Api.DOCUMENT.get("paths").properties()) {
      for (String method : path.getValue().propertyNames()) {
        described.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey());
      }
    }
    assertThat(routes(server)).containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void describesExactlyTheFieldsThatRequestsMayHave() {
    assertDescribes(schema("PlanRequest"), Questions.PLAN);
    assertDescribes(schema("ReachRequest"), Questions.REACH);
    assertDescribes(schema("SpecChange"), ControlRoutes.SPEC);
    assertDescribes(schema("VoterChange"), ControlRoutes.VOTER_CHANGE);
    assertDescribes(schema("Regrouping"), ControlRoutes.REGROUPING);
    assertDescribes(schema("DigestChange"), DigestRoutes.SETTING);
    assertDescribes(schema("ExpiryRule"), ExpiryRoutes.RULE);
    assertDescribes(schema("ConfirmedDate"), ExpiryRoutes.DATE);
    assertDescribes(schema("TokenRequest"), TokenRoutes.TOKEN);
    assertDescribes(schema("SignOn"), SignOnRoutes.SETTINGS);
    assertDescribes(schema("LoadRequest"), LoadRoutes.OPENING);
    assertDescribes(schema("Revert"), RevertRoute.REVERT);
    assertDescribes(schema("PinPeriodChange"), PinRoutes.PERIOD);
    assertDescribes(schema("FeedSigns"), FeedRoutes.NOTE);
    assertDescribes(schema("Deletion"), DeletionRoute.DELETION);
    assertDescribes(schema("ErasureRequest"), ErasureRoutes.ERASURE);
    assertDescribes(schema("BackupRequest"), BackupRoutes.BACKUP);
    assertDescribes(schema("RestoreRequest"), BackupRoutes.RESTORE);
    Api.validate(schema("PlanRequest"), QuestionsTest.EVERY_FIELD);
  }

  private static JsonNode schema(String name) {
    return Api.DOCUMENT.at("/components/schemas/" + name);
  }

  private static void assertDescribes(JsonNode reference, Shape shape) {
    JsonNode schema = Api.resolve(reference);
    String type =
        switch (shape) {
          case JsonBody.Whole _ -> "integer";
          case JsonBody.Decimal _ -> "number";
          case JsonBody.Flag _ -> "boolean";
          case JsonBody.Text _ -> "string";
          case JsonBody.Ids _, JsonBody.Filter _ -> "array";
          case Fields(Map<String, Shape> fields) -> {
            JsonNode properties = schema.get("properties");
            assertThat(properties.propertyNames()).hasSameElementsAs(fields.keySet());
            fields.forEach((name, field) -> assertDescribes(properties.get(name), field));
            yield "object";
          }
          case JsonBody.OneOrList(Fields each, int most, _) -> {
            assertDescribes(schema.at("/oneOf/0"), each);
            assertDescribes(schema.at("/oneOf/1/items"), each);
            assertThat(schema.at("/oneOf/1/maxItems").intValue()).isEqualTo(most);
            yield "";
          }
        };
    assertThat(schema.path("type").asString()).isEqualTo(type);
  }
}
