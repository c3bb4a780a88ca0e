package reach.ops;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// No request is sent.
class BackupOrderTest {
  private static void check(String place, String... gateways) {
    BackupOrder.requirePrivate(place, Stream.of(gateways).map(URI::create).toList());
  }

  @Test
  void s3KeysLeaveThisMachineOnlyOverHttps() {
    check("s3://bucket", "https://a.example", "http://127.0.0.1:7400", "http://[::1]:7400");
    check("/backups", "http://a.example");
    assertThatThrownBy(() -> check("s3://bucket", "https://a.example", "http://b.example"))
        .hasMessageContaining("unencrypted to http://b.example");
  }
}
