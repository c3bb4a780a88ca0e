package reach.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import reach.api.Bearer;
import reach.client.FileErrors;

/// The token in a file. A JWT may expire during a long command, so its file is read at each use.
final class TokenFile implements Supplier<String> {
  private final Path file;
  private final boolean isRenewable;
  private volatile String token;

  TokenFile(Path file) {
    this.file = file;
    token = new String(FileErrors.read(file), UTF_8).strip();
    isRenewable = Bearer.looksLikeJwt(token) && Files.isRegularFile(file);
  }

  @Override
  public String get() {
    if (isRenewable) {
      try {
        String present = Files.readString(file).strip();
        if (Bearer.looksLikeJwt(present)) {
          token = present;
        }
      } catch (IOException _) {
        // Like an empty one, the file is being replaced.
      }
    }
    return token;
  }
}
