package reach.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.QuestionJson;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.gateway.http.Problem;
import reach.gateway.query.Questions;
import tools.jackson.databind.JsonNode;

class QuestionsTest {
  static final String EVERY_FIELD =
      """
      {"k": 300, "candidates": {"prefixes": ["p/"], "segments": ["c"]},
       "exclude": {"prefixes": ["p/x"], "segments": ["e"]}, "include": ["j", "\\ud83d\\ude00"],
       "target": {"all_of": [["w", "x"], "t", ["y"]], "any_of": ["u"], "none_of": ["v"]},
       "min_snapshot": 812, "exact": true, "compare": true, "prove": true, "timeout_ms": 5}
      """;

  @Test
  void readsEveryField() throws IOException {
    assertThat(plan(EVERY_FIELD))
        .isEqualTo(
            new PlanRequest(
                300,
                new Selection(List.of("p/"), List.of("c")),
                new Selection(List.of("p/x"), List.of("e")),
                List.of("j", "😀"),
                new Target(
                    List.of("t"),
                    List.of("u"),
                    List.of("v"),
                    List.of(List.of("w", "x"), List.of("y"))),
                true,
                true,
                true,
                new When(null, 812L, 5)));
  }

  @Test
  void anExcludedPrefixThatWordsNarrowMayHoldAnIncludedSegment() throws IOException {
    String json = "{'k': 1, 'include': ['a/1'], 'exclude': {'prefixes': ['a/'], 'words': 'bike'}}";
    assertThat(plan(json.replace('\'', '"')).include()).containsExactly("a/1");
  }

  @Test
  void aListOfSelectionsIsSentAndSavedAsItWasRead() throws IOException {
    String json =
        """
        {"k": 1, "candidates": [{"words": "auto"}, {"prefixes": ["t/"], "segments": ["s"]}],
         "exclude": [{"prefixes": ["a/"], "words": "used"}, {"segments": ["x"]}]}
        """;
    PlanRequest request = plan(json);
    assertThat(request.exclude().parts())
        .containsExactly(
            new Selection(List.of("a/"), List.of(), "used"),
            new Selection(List.of(), List.of("x")));
    Api.validate(Api.DOCUMENT.at("/components/schemas/PlanRequest"), json);
    assertThat(plan(Json.write(QuestionJson.of(request)))).isEqualTo(request);
    assertThat(Json.read(Json.write(request), PlanRequest.class)).isEqualTo(request);

    var effort = new PlanAnswer.Effort(1, 0, 0, 0, 0, 0);
    byte[] saved =
        Json.write(new PlanAnswer(1, 0, 0, 0, true, List.of(), effort, null).withQuestion(request));
    assertThat(Json.MAPPER.readTree(saved).get("question")).isEqualTo(Json.MAPPER.readTree(json));
    assertThat(Json.read(saved, PlanAnswer.class).question()).isEqualTo(request);
  }

  @Test
  void oneSelectionIsWrittenAsTheEarlierReleaseReadsIt() throws IOException {
    PlanRequest request = plan("{\"k\": 1, \"exclude\": [{}, {\"prefixes\": [\"a\"]}]}");
    assertThat(request.usesUnions()).isFalse();
    assertThat(Json.MAPPER.valueToTree(request).get("exclude").toString())
        .isEqualTo("{\"prefixes\":[\"a\"],\"segments\":[]}");
  }

  @Test
  void aListHoldsUpTo32SelectionsAndAsManyIdsAsOne() throws IOException {
    IntFunction<String> words =
        count ->
            IntStream.range(0, count)
                .mapToObj(i -> "{\"words\": \"w" + i + "\"}")
                .collect(joining(",", "{\"k\": 1, \"exclude\": [", "]}"));
    assertThat(plan(words.apply(32)).exclude().parts()).hasSize(32);
    assertRefused(words.apply(33).getBytes(UTF_8), Reason.TOO_LARGE, "exclude holds more than 32");
    var halves = Stream.of("a", "b").map(id -> Map.of("segments", Collections.nCopies(50_001, id)));
    assertRefused(
        Json.write(Map.of("k", 1, "exclude", halves.toList())), Reason.TOO_LARGE, "100,000 IDs");
  }

  @Test
  void aVeryLongTimeoutIsCutToAnHour() throws IOException {
    assertThat(plan("{\"k\": 1, \"timeout_ms\": 4294967296}").when().timeoutMs())
        .isEqualTo(3_600_000);
  }

  @Test
  void absentAndNullFieldsTakeTheirDefaults() throws IOException {
    assertThat(plan("{\"k\": 1, \"candidates\": null, \"snapshot\": null}"))
        .isEqualTo(
            new PlanRequest(
                1, null, Selection.NONE, List.of(), Target.EVERYONE, false, false, When.NOW));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                             | the body must be a JSON object
          [1]                                            | the body must be a JSON object
          {}                                             | k is required
          {"k": null}                                    | k is required
          {"k": 0}                                       | k must be a whole number from 1 to 10,000
          {"k": 10001}                                   | k must be a whole number
          {"k": 1.0}                                     | k must be a whole number
          {"k": 1e2}                                     | k must be a whole number
          {"k": "1"}                                     | k must be a whole number
          {"k": 18446744073709551617}                    | k must be a whole number
          {"k": 1, "k": 1}                               | k is given twice
          {"k": 1} {}                                    | the body has more
          {"k": 1} x                                     | bad JSON in the body
          {"k": 1,}                                      | bad JSON
          {"k": 1, "include": ["a"                       | bad JSON in include
          {"k": 1, "K": 1}                               | unknown field "K"
          {"k": 1, "target": {"all_of": ["a", []]}}      | target.all_of[1] is an empty list
          {"k": 1, "target": {"all_of": [["a", ["b"]]]}} | target.all_of[0][1] must be a string
          {"k": 1, "target": {"any_of": [["a"]]}}        | target.any_of[0] must be a string
          {"k": 1, "target.all_of": []}                  | unknown field
          {"k": 1, "target": {"allOf": []}}              | unknown field "target.allOf"
          {"k": 1, "target": []}                         | target must be an object
          {"k": 1, "exact": 1}                           | exact must be true or false
          {"k": 1, "snapshot": -1}                       | snapshot must be a whole number
          {"k": 1, "timeout_ms": 0}                      | timeout_ms must be a whole number
          {"k": 1, "include": "a"}                       | include must be a list
          {"k": 2, "include": ["a", null]}               | include[1] must be a string
          {"k": 1, "include": [7]}                       | include[0] must be a string
          {"k": 1, "include": [""]}                      | include[0] must be 1 to 256 bytes
          {"k": 1, "include": ["\\ud800"]}               | include[0] holds half of a surrogate
          {"k": 1, "candidates": {}}                     | candidates is empty
          {"k": 1, "candidates": {"segments": []}}       | candidates is empty
          {"k": 1, "candidates": []}                     | candidates is empty
          {"k": 1, "candidates": [{"words": "a"}, {}]}   | candidates[1] is empty
          {"k": 1, "exclude": "a"}                       | exclude must be an object, or a list
          {"k": 1, "exclude": [{"words": "a"}, null]}    | exclude[1] must be an object
          {"k": 1, "exclude": [[{"words": "a"}]]}        | exclude[0] must be an object
          {"k": 1, "exclude": [{}, {"word": "a"}]}       | unknown field "exclude[1].word"
          {"k": 1, "exclude": {"any_of": []}}            | unknown field "exclude.any_of"
          {"k": 1, "include": ["a"], "exclude": [{"words": "w"}, {"prefixes": ["a"]}]} | exclude.prefixes has "a"
          {"k": 1, "include": ["a"], "exclude": [{"words": "w"}, {"segments": ["a"]}]} | so does exclude.segments
          {"k": 1, "snapshot": 1, "min_snapshot": 1}     | snapshot and min_snapshot
          {"k": 1, "include": ["a", "b"]}                | include has 2 segments, but k is 1
          {"k": 2, "include": ["a", "a"]}                | include has "a" more than once
          {"k": 1, "include": ["a"], "exclude": {"segments": ["a"]}}  | so does exclude.segments
          {"k": 1, "include": ["ab"], "exclude": {"prefixes": ["a"]}} | exclude.prefixes has "a"
          {"k": 1, "include": ["a"], "exclude": {"prefixes": ["a"]}}  | exclude.prefixes has "a"
          {"k": 1, "include": ["a"], "target": {"all_of": [["a"]]}}   | so does target.all_of
          {"k": 1, "include": ["a"], "target": {"all_of": ["a"]}}     | so does target.all_of
          {"k": 1, "include": ["a"], "target": {"any_of": ["a"]}}     | so does target.any_of
          {"k": 1, "include": ["a"], "target": {"none_of": ["a"]}}    | so does target.none_of
          """)
  void refusalsNameTheField(String json, String detail) {
    assertRefused(json.getBytes(UTF_8), Reason.MALFORMED, detail);
  }

  @Test
  void idsAreMeasuredInBytes() throws IOException {
    assertThat(plan(excluding(List.of("é".repeat(128)))).exclude().segments()).hasSize(1);
    assertRefused(excluding(List.of("é".repeat(128) + "x")), Reason.MALFORMED, "got 257");
    assertRefused(excluding(List.of("x".repeat(1 << 20))), Reason.MALFORMED, "exclude.segments");
  }

  @Test
  void aListHoldsAHundredThousandIds() throws IOException {
    assertThat(plan(excluding(Collections.nCopies(100_000, "a"))).exclude().segments().size())
        .isEqualTo(100_000);
    assertRefused(
        excluding(Collections.nCopies(100_001, "a")), Reason.TOO_LARGE, "exclude.segments");
  }

  @Test
  void bytesThatAreNotUtf8AreRefused() {
    for (String id : List.of("\351", "\300\200", "\355\240\200")) {
      String json = "{\"k\": 1, \"include\": [\"" + id + "\"]}";
      assertRefused(json.getBytes(ISO_8859_1), Reason.MALFORMED, "UTF-8");
    }
  }

  static Stream<byte[]> seeds() {
    return Stream.of(EVERY_FIELD.getBytes(UTF_8), excluding(List.of("é")));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "1m")
  void anyBodyIsReadAsJacksonReadsItOrRefused(byte[] json) throws IOException {
    try {
      PlanRequest request = plan(json);
      JsonNode tree = Json.MAPPER.readTree(json);
      assertThat(request.k()).isEqualTo(tree.get("k").intValue());
      assertThat(request.include())
          .isEqualTo(tree.path("include").valueStream().map(JsonNode::stringValue).toList());
    } catch (Refusal refusal) {
      assertThat(Problem.of(refusal).toReply().status()).isEqualTo(400);
    }
  }

  private static byte[] excluding(List<String> ids) {
    return ("{\"k\": 1, \"exclude\": {\"segments\": [\"" + String.join("\",\"", ids) + "\"]}}")
        .getBytes(UTF_8);
  }

  private static void assertRefused(byte[] json, Reason reason, String detail) {
    assertThatThrownBy(() -> plan(json))
        .hasMessageContaining(detail)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(reason));
  }

  private static PlanRequest plan(String json) throws IOException {
    return plan(json.getBytes(UTF_8));
  }

  private static PlanRequest plan(byte[] json) throws IOException {
    return Questions.plan(new ByteArrayInputStream(json), Scope.ALL, _ -> {});
  }
}
