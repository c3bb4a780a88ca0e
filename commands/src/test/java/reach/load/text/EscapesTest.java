package reach.load.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;

class EscapesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"'", "\"", "\\", "0", "b", "f", "n", "r", "t", "v", ",", ";", "|", "\t", "\n"})
  void noEscapeOfADatabaseBecomesPartOfAnId(String escaped) {
    String id = "o\\" + escaped + "hara1";
    assertThat(Loaded.text("segment\thousehold\na\t" + id + "\n").refusal()).contains("backslash");
    assertThat(Loaded.text("segment\thousehold\n" + id + "\th1\n").refusal()).contains("backslash");
    assertThat(Loaded.text("household\tsegments\nh1\ta|" + id + "\n").refusal())
        .containsAnyOf("backslash", "--list-separator");
    assertThat(Loaded.erase("ann1\nben2\ncy3\n" + id + "\n").refusal()).contains("backslash");
  }

  @Test
  void escapesInsideQuotesAreNamedToo() {
    assertThat(Loaded.text("segment,household\n\"55\\\" TV\",\"h1\"\n").refusal())
        .contains("backslash");
    assertThat(Loaded.text("household\tsegments\nh1\t{\"55\\\\\" TV\",b}\n").refusal())
        .contains("backslash");
  }

  @Test
  void anIdThatHoldsABackslashHasItsWaysIn() {
    String text = "segment,household\nAuto\\trucks,h1\n";
    assertThat(Loaded.text(text, "--allow-segment", "Auto\\trucks").saved())
        .containsExactly("Auto\\trucks>h1");
    assertThat(Loaded.erase("CORP\\tom1\n", "--verbatim-ids").pairs())
        .containsExactly("CORP\\tom1");
    assertThat(Loaded.text("segment,household\nAuto\\Trucks,CORP\\ann\n").saved())
        .containsExactly("Auto\\Trucks>CORP\\ann");
    assertThat(Loaded.text("{\"segment\": \"a\", \"household\": \"CORP\\\\tom\"}").saved())
        .containsExactly("a>CORP\\tom");
  }

  @Test
  void aListInBracketsHasEscapesOfItsOwn() {
    assertThat(Loaded.text("household\tsegments\nh1\t['Women\\'s shoes']\n").saved())
        .containsExactly("Women's shoes>h1");
  }

  @Test
  void eachEscapeIsDecodedOnce() {
    assertThat(Escapes.decode("a\\\\tb\\'\\t\\x$")).isEqualTo("a\\tb'\t\\x$");
  }
}
