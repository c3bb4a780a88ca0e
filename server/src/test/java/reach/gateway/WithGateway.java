package reach.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import reach.manifest.Bulletin;
import reach.manifest.client.ManifestClient;

/// Gives each test a gateway of its own.
public abstract class WithGateway {
  @TempDir public Path dir;
  public TestGateway server;

  TestGateway open() throws IOException {
    return new TestGateway(dir);
  }

  @BeforeEach
  final void start() throws IOException {
    server = open();
  }

  @AfterEach
  final void stop() {
    server.close();
  }

  /// Tells the gateway how much disk each replica has left.
  void leave(long replicaBytes) {
    leave(replicaBytes, 0);
  }

  void leave(long replicaBytes, long groupHouseholds) {
    ManifestClient manifest = server.backend.manifest();
    var room = new Bulletin.Room(groupHouseholds, 0, Long.MAX_VALUE, replicaBytes);
    manifest.hear(
        new Bulletin(
            "n0", manifest.progress(), 0, List.of(), false, null, null, false, room, 0, null));
  }
}
