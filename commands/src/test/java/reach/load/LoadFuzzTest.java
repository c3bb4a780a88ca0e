package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/// To fuzz, run it alone with `JAZZER_FUZZ=1` in the environment, and add what it finds to
/// [reach.load.text.TextTest].
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
class LoadFuzzTest {
  private static final List<String[]> OPTIONS =
      List.of(
          new String[0],
          new String[] {"--columns=household,segments", "--trim"},
          new String[] {"--segment=a", "--no-quotes", "--ragged-rows"},
          new String[] {"--delimiter=;", "--list-separator= ", "--no-trim", "--verbatim-ids"});

  static Stream<byte[]> seeds() {
    return Stream.of(
            "Title\n\nsegment, household\r\n\"a\"\"b\", 1\n",
            "{\"household\": 1, \"segments\": [\"a\", 2], \"x\": {}}\n",
            "\uFEFFhousehold;segments\n1;a|b|\n2;c;d\n",
            "household\tsegment_ids\n1\t['a', \"b\", 12]\n")
        .map(text -> text.getBytes(UTF_8));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "2m")
  void anyBytesAreSavedAsValidBatchesOrRefusedWhole(byte[] bytes) {
    for (String[] options : OPTIONS) {
      Loaded loaded = Loaded.bytes(bytes == null ? new byte[0] : bytes, options);
      if (loaded.report().succeeded()) {
        assertThat(loaded.saved()).allMatch(pair -> pair.length() >= 3 && pair.length() <= 513);
      } else {
        assertThat(loaded.refusal()).contains("standard input");
      }
    }
  }
}
