package reach.load.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;

class FailedExportTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\nno rows selected\n\n",
        "404: Not Found",
        "# no members today\n",
        "ORA-00942: table or view does not exist\n",
        "<?xml version=\"1.0\"?>\n<Error><Code>AccessDenied</Code><Id>4A7</Id></Error>\n",
        "version https://git-lfs.github.com/spec/v1\noid sha256:4d7a21\nsize 12345\n"
      })
  void aListThatHoldsOnlyAMessageIsRefused(String text) {
    assertThat(Loaded.text(text, "--segment", "pets").refusal())
        .containsAnyOf("message of a failed export", "may be a header or a title");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"h1\n", "alice\nbob\n", "Jo Lee\nAl O'Neil\n", "12 Main St\n7 Oak Ave.\n"})
  void aShortListOfIdsIsNot(String text) {
    assertThat(Loaded.text(text, "--segment", "pets").saved()).hasSize((int) text.lines().count());
  }
}
