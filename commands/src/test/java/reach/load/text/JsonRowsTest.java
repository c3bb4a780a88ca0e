package reach.load.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;

class JsonRowsTest {
  private static Loaded load(String rows, String... options) {
    return Loaded.text(rows.replace('\'', '"').replace("} {", "}\n{") + "\n", options);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'household': 1, 'segments': ['a']} {'household': 2}",
        "{'household': 2} {'household': 1, 'segments': 'a'}",
        "{'household': 2, 'why': 'no match'} {'household': 1, 'segment': ['a']}",
        "{'household': 2, 'tags': ['x']} {'household': 1, 'tags': [], 'segment_ids': ['a']}"
      })
  void aListThatIsLeftOutAddsNothing(String rows) {
    Loaded loaded = load(rows);
    assertThat(loaded.saved()).containsExactly("a>1");
    assertThat(loaded.report().notes()).singleElement().asString().contains("in 1 of its rows");
  }

  @Test
  void aNamedListMayBeLeftOut() {
    assertThat(
            load("{'household': 2} {'household': 1, 'in': ['a']}", "--segment-column=in").saved())
        .containsExactly("a>1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'household': 1} {'household': 2}                                        | line 1: it has
          {'household': 1, 'audience': 'a'}                                        | line 1: it has
          {'household': 1, 'segment': 'a'} {'household': 2}                        | line 2: it has
          {'household': 2} {'household': 1, 'segment': 'a'}                        | line 1: it has
          {'household': 1, 'segments': ['a']} {'household': 2, 'segmnets': ['a']}  | line 2: it has
          {'household': 1, 'segments': ['a']} {'segments': ['a']}                  | line 2: it has
          {'household': 1, 'segments': ['a']} {'household': 1, 'is_deleted': true} | --ignore-column
          """)
  void aRowWhoseSegmentsMayBeElsewhereIsRefused(String rows, String message) {
    assertThat(load(rows).refusal()).contains(message);
  }
}
