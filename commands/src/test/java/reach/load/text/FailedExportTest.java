package reach.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Census;
import reach.load.Loaded;
import reach.load.Loader;
import reach.load.Progress;
import reach.load.input.ReadOptions;

class FailedExportTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\nno rows selected\n\n",
        "404: Not Found",
        "Forbidden\n",
        "AccessDenied",
        "household\nno rows selected\n",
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

  @ParameterizedTest
  @CsvSource({
    "Forbidden,false",
    "error,false",
    "SlowDown,false",
    "403,false",
    "alice,true",
    "7,true"
  })
  void oneWordReplacesASegmentOnlyIfItIsUnlikeAFailure(String word, boolean loads) {
    ReadOptions options = Loaded.options("--segment", "pets");
    options.setReplacing(true);
    var list = new ByteArrayInputStream((word + "\n").getBytes(UTF_8));
    var loader = new Loader(List.of(Path.of("-")), list, options);
    assertThat(loader.check(new Census(), Progress.NONE).succeeded()).isEqualTo(loads);
  }
}
