package reach.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.api.PlanAnswer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.FileErrors;
import reach.client.ReachClient;

/// A plan from a file that `plan --json` or the page wrote.
record SavedPlan(String file, PlanAnswer answer) {
  static SavedPlan read(Path file) {
    try (InputStream json = Files.newInputStream(file)) {
      return new SavedPlan(file.toString(), ReachClient.readPlan(json));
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
