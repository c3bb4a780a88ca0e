package reach.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessagesTest {
  @Test
  void anUnderscoreInAHostIsNamed() {
    assertThatThrownBy(() -> new Gateways(List.of(URI.create("http://reach_gateway:7400"))))
        .hasMessageContaining("underscore");
  }

  /// A library cannot set the default locale, and with an Arabic one `%d` gives other digits.
  @Test
  void noNumberIsFormattedByTheDefaultLocale() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
      List<Path> sources = files.filter(Files::isRegularFile).toList();
      assertThat(sources).isNotEmpty();
      for (Path source : sources) {
        assertThat(Files.readAllLines(source))
            .as("%s", source)
            .noneMatch(
                line -> line.matches(".*\".*%[,.\\d]*[df].*") && !line.contains("Locale.ROOT"));
      }
    }
  }
}
