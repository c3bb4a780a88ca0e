package reach.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.io.s3.S3Access;

/// No request is sent.
class S3EndpointTest {
  @Test
  void aProfileOnThisMachineDoesNotChooseTheServer(@TempDir Path home) throws IOException {
    Path profile =
        Files.writeString(home.resolve("config"), "[default]\nendpoint_url = http://127.0.0.1:1\n");
    System.setProperty("aws.configFile", profile.toString());
    try (var place = new S3Place("bucket", "", new S3Access("", "eu-west-1", "id", "key", ""))) {
      assertThat(place.endpoint()).hasToString("https://s3.eu-west-1.amazonaws.com");
    } finally {
      System.clearProperty("aws.configFile");
    }
  }
}
