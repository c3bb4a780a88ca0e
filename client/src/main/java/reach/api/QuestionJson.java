package reach.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.Stream;
import reach.base.Json;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.StdConverter;

/// The body that a plan or a count has over HTTP. The fields of its [When] and its [Pricing] are at
/// the top level, its target's lists of alternatives are inside `all_of`, a union of selections is
/// a list, and a [Likeness]'s fields are its selection's, with the seed as `like`.
public final class QuestionJson {
  private static final List<String> SELECTIONS = List.of("candidates", "exclude");

  private QuestionJson() {}

  /// The body of a [PlanRequest] or a [ReachRequest].
  public static ObjectNode of(Object request) {
    ObjectNode json = untimed(request);
    json.setAll((ObjectNode) json.remove("when"));
    return json.removeIf(JsonNode::isNull);
  }

  /// As a [PlanAnswer#question] is written.
  public static ObjectNode saved(PlanRequest request) {
    return new Writer().convert(request);
  }

  /// With `when` still an object of its own.
  private static ObjectNode untimed(Object request) {
    ObjectNode json = Json.MAPPER.valueToTree(request);
    json.setAll(json.withObjectProperty("pricing")).remove("pricing");
    nestAlternatives(json.withObjectProperty("target"));
    for (String field : SELECTIONS) {
      if (json.path(field).has("any_of")) {
        json.set(field, json.path(field).path("any_of"));
      }
    }
    for (ObjectNode part : seeded(json)) {
      part.setAll((ObjectNode) part.remove("like")).set("like", part.remove("seed"));
      nestAlternatives(part.withObjectProperty("like"));
    }
    return json;
  }

  private static void nestAlternatives(ObjectNode target) {
    target.remove("all_of_any").forEach(target.withArrayProperty("all_of")::add);
  }

  private static void liftAlternatives(ObjectNode target) {
    ArrayNode allOf = target.withArrayProperty("all_of");
    target.putArray("all_of_any").addAll(allOf.valueStream().filter(JsonNode::isArray).toList());
    allOf.removeIf(JsonNode::isArray);
  }

  /// The selections that have a seed.
  private static List<ObjectNode> seeded(ObjectNode json) {
    return SELECTIONS.stream()
        .map(json::path)
        .flatMap(field -> field.isArray() ? field.valueStream() : Stream.of(field))
        .filter(part -> part.hasNonNull("like"))
        .map(ObjectNode.class::cast)
        .toList();
  }

  /// Writes a [PlanAnswer#question]: the body without its [When], and without what is empty or
  /// false.
  static final class Writer extends StdConverter<PlanRequest, ObjectNode> {
    @Override
    public ObjectNode convert(PlanRequest request) {
      ObjectNode json = untimed(request).without("when");
      for (String field : SELECTIONS) {
        if (json.path(field) instanceof ArrayNode parts) {
          parts.forEach(part -> withoutDefaults((ObjectNode) part));
        }
      }
      return withoutDefaults(json);
    }

    private static ObjectNode withoutDefaults(ObjectNode json) {
      return json.removeIf(
          value ->
              value instanceof ObjectNode inner
                  ? withoutDefaults(inner).isEmpty()
                  : value.isNull()
                      || (value.isArray() && value.isEmpty())
                      || (value.isBoolean() && !value.booleanValue()));
    }
  }

  /// Reads what the [Writer] wrote. It skips unknown fields, which a newer gateway may add.
  static final class Reader extends StdConverter<ObjectNode, PlanRequest> {
    private static final JsonMapper WITH_DEFAULTS =
        Json.MAPPER
            .rebuild()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .withConfigOverride(
                List.class,
                lists -> lists.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
            .build();

    @Override
    public PlanRequest convert(ObjectNode json) {
      liftAlternatives(json.withObjectProperty("target"));
      for (ObjectNode part : seeded(json)) {
        liftAlternatives(part.withObjectProperty("like"));
        part.set("seed", part.remove("like"));
        part.set("like", part.objectNode().setAll(part));
      }
      for (String field : SELECTIONS) {
        if (json.path(field) instanceof ArrayNode parts) {
          json.putObject(field).set("any_of", parts);
        }
      }
      json.withObjectProperty("exclude");
      json.set("pricing", json.objectNode().setAll(json));
      json.set("when", Json.MAPPER.valueToTree(When.NOW));
      return WITH_DEFAULTS.treeToValue(json, PlanRequest.class);
    }
  }
}
