package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerMarksTest extends WithGateway {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/plans    | {"k": 1}
          /v1/reach    | {"segments": ["a"]}
          /v1/segments |
          """)
  void aSnapshotIsMarkedOnceBeforeItIsAnsweredFrom(String path, String question) {
    for (int i = 0; i < 2; i++) {
      json(question == null ? server.get(path) : server.post(path, question), 200);
      assertThat(server.marks).hasValue(1);
    }
  }
}
