package reach.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenFileTest {
  @Test
  void aRenewedJwtIsTakenUpAndAHalfReplacedFileIsNot(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("jwt"), "a.b.c\n");
    var token = new TokenFile(file);
    Files.writeString(file, "");
    assertThat(token.get()).isEqualTo("a.b.c");
    Files.writeString(file, "d.e.f\n");
    assertThat(token.get()).isEqualTo("d.e.f");
    Files.delete(file);
    assertThat(token.get()).isEqualTo("d.e.f");
  }
}
