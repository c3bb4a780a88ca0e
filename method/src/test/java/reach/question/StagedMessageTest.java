package reach.question;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StagedMessageTest {
  @Test
  void theCountOfALoadIsReadAsItWasWritten() {
    var staged = new Question.Staged(9, new int[] {3, 70_000}, new int[] {20_830, 20_700});
    var request = new Request(7, List.of(staged, new Question.Staged(8, new int[0], new int[0])));
    assertThat(Request.read(request.toBytes())).usingRecursiveComparison().isEqualTo(request);
  }
}
