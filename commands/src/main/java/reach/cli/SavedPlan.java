package reach.cli;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import reach.api.Goal;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.QuestionJson;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.FileErrors;
import reach.client.ReachClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A plan from a file that `plan --json` or the page wrote. It is the plan's answer. If the plan
/// was found for a goal, it also has `goal`, and its `question` is the one that the search began
/// with.
record SavedPlan(String file, PlanAnswer answer, @Nullable Goal goal) {
  private static final String GOAL = "goal";

  /// A little more than the longest request, which an answer quotes.
  private static final int MOST_BYTES = 80 << 20;

  /// @param asked has the user's limits, where the plan's own question has the search's
  static byte[] json(PlanAnswer plan, PlanRequest asked, Goal goal) {
    PlanRequest used = requireNonNull(plan.question());
    ObjectNode json = Json.MAPPER.valueToTree(plan);
    json.set("question", QuestionJson.saved(asked.withPool(used.candidates(), used.exclude())));
    return Json.write(json.put(GOAL, goal.text()));
  }

  static SavedPlan read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] json = in.readNBytes(MOST_BYTES);
      PlanAnswer answer = ReachClient.readPlan(new ByteArrayInputStream(json));
      JsonNode goal = Json.MAPPER.readTree(json).path(GOAL);
      return new SavedPlan(
          file.toString(), answer, goal.isMissingNode() ? null : Goal.parse(goal.asString("")));
    } catch (IOException e) {
      throw FileErrors.cannotRead(file.toString(), e);
    } catch (Refusal e) {
      throw new Refusal(
          Reason.MALFORMED, "%s: %s; save one with `plan --json`".formatted(file, e.detail()));
    }
  }

  String heading() {
    return "%s: %s, which reached %s on snapshot %d"
        .formatted(
            file,
            AnswerText.count(answer.segments().size(), "segment"),
            AnswerText.count(answer.reach(), "household"),
            answer.snapshot());
  }
}
