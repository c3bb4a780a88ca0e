package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.net.http.HttpResponse;
import java.util.Locale;
import reach.base.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The OpenAPI description, as a judge of real answers.
final class Api {
  static final JsonNode DOCUMENT =
      Json.MAPPER.readTree(Api.class.getResourceAsStream("/openapi.json"));

  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private Api() {}

  /// Checks an answer's status, headers and body, if its operation is described.
  static void check(HttpResponse<String> answer) {
    String path =
        answer
            .uri()
            .getPath()
            .replaceFirst("(/v1/(tokens|nodes))/[^/]+", "$1/{name}")
            .replaceFirst("(/v1/(loads|erasures))/[^/]+", "$1/{id}");
    String method = answer.request().method().toLowerCase(Locale.ROOT);
    JsonNode operation = DOCUMENT.path("paths").path(path).path(method);
    if (operation.isMissingNode()) {
      return;
    }
    JsonNode described = resolve(operation.path("responses").path("" + answer.statusCode()));
    String type = answer.headers().firstValue("Content-Type").orElseThrow().split(";", -1)[0];
    JsonNode schema = described.path("content").path(type).path("schema");
    assertThat(schema.isObject())
        .as("%s as %s is described: %s", answer, type, answer.body())
        .isTrue();
    assertThat(described.path("headers").propertyNames())
        .filteredOn(name -> described.path("headers").path(name).path("required").asBoolean(false))
        .allMatch(name -> answer.headers().firstValue(name).isPresent());
    if (type.endsWith("json")) {
      validate(schema, answer.body());
    }
  }

  static void validate(JsonNode schema, String json) {
    String rooted =
        ((ObjectNode) schema.deepCopy())
            .set("$defs", DOCUMENT.at("/components/schemas"))
            .toString()
            .replace("#/components/schemas/", "#/$defs/");
    assertThat(SCHEMAS.getSchema(rooted).validate(Json.MAPPER.readTree(json))).as(json).isEmpty();
  }

  static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asString().substring(1)) : node;
  }
}
