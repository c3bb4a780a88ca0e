package reach.catalog.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Raft's connections stay open but carry nothing, as after lost packets or when a voter has moved
/// to another address. New connections work.
@EnabledOnOs(value = OS.LINUX, disabledReason = "needs a second loopback address")
final class SilentConnectionTest {
  private static final String FRONT = "127.0.0.2";

  @TempDir Path root;
  private Voters voters;
  private final List<Front> fronts = new ArrayList<>();

  @BeforeEach
  void start() throws IOException {
    voters = new Voters(root, 3, Voters.BRISK, FRONT);
    for (var member : voters.members) {
      fronts.add(new Front(member.raft().port()));
    }
    voters.write(3);
    voters.assertRepaired(voters.all());
  }

  @AfterEach
  void stop() throws IOException {
    for (Front front : fronts) {
      front.close();
    }
    voters.close();
  }

  @Test
  void votersElectALeaderThoughAllTheirConnectionsWentSilent() {
    // The followers may have no connection to each other until they have asked for a vote.
    for (int voter : voters.all()) {
      voters.server(voter).ratis().orElseThrow().warmUpElections();
    }
    Voters.until(() -> fronts.stream().allMatch(front -> front.open() >= 2));
    fronts.forEach(Front::silence);
    voters.write(3);
    voters.assertRepaired(voters.all());
  }

  @Test
  void aLeaderBringsBackAFollowerWhoseConnectionWentSilent() {
    int follower = voters.allBut(voters.leader())[0];
    fronts.get(follower).silence();
    voters.write(3);
    voters.assertRepaired(follower);
  }

  @Test
  void aLargeRequestHasTimeToCrossAThinLink() {
    assertThat(Redialer.patience(RatisSettings.MAX_ENTRY_BYTES).toSeconds()).isGreaterThan(33);
  }

  /// Passes connections on to one voter's Raft port.
  private static final class Front {
    private final ServerSocket listener;
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private volatile int generation;

    Front(int port) throws IOException {
      listener = new ServerSocket(port, 50, InetAddress.getByName(FRONT));
      Thread.startVirtualThread(
          () -> {
            while (!listener.isClosed()) {
              accept(port);
            }
          });
    }

    private void accept(int port) {
      try {
        Socket caller = listener.accept();
        try {
          var voter = new Socket(InetAddress.getLoopbackAddress(), port);
          sockets.addAll(List.of(caller, voter));
          int born = generation;
          Thread.startVirtualThread(() -> pump(caller, voter, born));
          Thread.startVirtualThread(() -> pump(voter, caller, born));
        } catch (IOException _) {
          caller.close();
        }
      } catch (IOException _) {
        // The test is over.
      }
    }

    private void pump(Socket from, Socket to, int born) {
      byte[] buffer = new byte[1 << 16];
      try (from;
          to) {
        to.setTcpNoDelay(true);
        for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
          if (born == generation) {
            to.getOutputStream().write(buffer, 0, count);
          }
        }
      } catch (IOException _) {
        // Either end has closed.
      }
    }

    long open() {
      return sockets.stream().filter(socket -> !socket.isClosed()).count() / 2;
    }

    synchronized void silence() {
      generation++;
    }

    void close() throws IOException {
      listener.close();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
