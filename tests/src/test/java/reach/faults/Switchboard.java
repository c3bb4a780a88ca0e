package reach.faults;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/// Carries all traffic to the nodes, so that it can be cut without root.
///
/// Nodes listen on [#BEHIND] but are known to each other at [#FRONT], where this relays the same
/// ports. A cut holds the bytes that one node sends to another, whichever of them dialled. A block
/// stops the connections that one node dials to another's port, as a firewall does.
final class Switchboard implements AutoCloseable {
  static final InetAddress FRONT = InetAddress.ofLiteral("127.0.0.1");
  static final InetAddress BEHIND = InetAddress.ofLiteral("127.0.0.2");

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int BACKLOG = 1024;
  private static final int POLL_MILLIS = 20;
  private static final Duration LINGER = Duration.ofSeconds(1);

  private record Link(String from, String to) {}

  private record Dial(String caller, int port) {}

  /// What a block does to its connections.
  enum Block {
    HOLD,
    RESET
  }

  private final SocketOwners owners;
  private final Map<Dial, Block> blocks = new ConcurrentHashMap<>();
  private final Map<Link, Throttle> throttles = new ConcurrentHashMap<>();
  private final Set<Link> cut = ConcurrentHashMap.newKeySet();
  private final Map<Link, Duration> delays = new ConcurrentHashMap<>();
  private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
  private final Set<Socket> held = ConcurrentHashMap.newKeySet();
  private final Set<Line> lines = ConcurrentHashMap.newKeySet();
  private final Set<Line> stranded = ConcurrentHashMap.newKeySet();

  /// @param pids each node's current process
  Switchboard(Supplier<Map<String, Long>> pids) {
    owners = new SocketOwners(pids);
  }

  /// @param clients whether this is the HTTP port, whose callers are never cut off
  void relay(String node, int port, boolean clients) throws IOException {
    ServerSocket server = new ServerSocket();
    open.add(server);
    server.setReuseAddress(true);
    server.bind(new InetSocketAddress(FRONT, port), BACKLOG);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket caller = server.accept();
              Thread.startVirtualThread(() -> new Line(caller, node, clients).connect());
            }
          } catch (IOException e) {
            shut(server);
          }
        });
  }

  void cut(Collection<String> from, Collection<String> to) {
    from.forEach(sender -> to.forEach(receiver -> cut.add(new Link(sender, receiver))));
  }

  /// Delays every byte that a node sends to another, until the network is healed.
  void delay(String sender, Collection<String> to, Duration delay) {
    to.forEach(receiver -> delays.put(new Link(sender, receiver), delay));
  }

  void block(Collection<String> callers, Collection<Integer> ports, Block how) {
    callers.forEach(caller -> ports.forEach(port -> blocks.put(new Dial(caller, port), how)));
  }

  /// Has all that these nodes send to those share one thin link, until the network is healed.
  void throttle(Collection<String> from, Collection<String> to, int bytesPerSecond) {
    var shared = new Throttle(bytesPerSecond);
    from.forEach(sender -> to.forEach(node -> throttles.put(new Link(sender, node), shared)));
  }

  /// Holds back the next bytes of each connection that is open to these ports, and hangs up on its
  /// caller. They stay in flight, as in a dead machine's buffer, while new connections work.
  void strand(Collection<Integer> ports) {
    lines.stream()
        .filter(line -> ports.contains(line.caller.getLocalPort()))
        .forEach(stranded::add);
  }

  void deliverStranded() {
    stranded.clear();
  }

  /// @param deliver whether held bytes arrive late, or are lost with their connections
  void heal(boolean deliver) {
    if (!deliver) {
      held.forEach(this::shut);
    }
    cut.clear();
    blocks.clear();
    delays.clear();
    throttles.clear();
  }

  @Override
  public void close() {
    cut.clear();
    blocks.clear();
    stranded.clear();
    open.forEach(this::shut);
  }

  private void shut(Closeable socket) {
    try {
      open.remove(socket);
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// One relayed connection.
  private final class Line {
    private final Socket caller;
    private final Socket callee = new Socket();
    private final String node;
    private final long openAtNanos = System.nanoTime();
    private volatile String callerName;
    private volatile boolean wasStranded;

    Line(Socket caller, String node, boolean client) {
      this.caller = caller;
      this.node = node;
      callerName = client ? SocketOwners.NOBODY : null;
    }

    void connect() {
      open.add(caller);
      open.add(callee);
      lines.add(this);
      try {
        callee.connect(new InetSocketAddress(BEHIND, caller.getLocalPort()));
        caller.setTcpNoDelay(true);
        callee.setTcpNoDelay(true);
        Thread.startVirtualThread(() -> pump(callee, caller));
        pump(caller, callee);
      } catch (IOException e) {
        hangUp();
      }
    }

    private void pump(Socket from, Socket to) {
      byte[] buffer = new byte[BUFFER_BYTES];
      var line = new DelayLine();
      try {
        for (int n = from.getInputStream().read(buffer);
            n >= 0;
            n = from.getInputStream().read(buffer)) {
          if (from.equals(caller) && stranded.contains(this)) {
            wasStranded = true;
            shut(caller);
            awaitDelivery();
          }
          while (isBlocked() || (!cut.isEmpty() && cut.contains(link(from)))) {
            held.add(to);
            Thread.sleep(POLL_MILLIS);
          }
          held.remove(to);
          Throttle throttle = throttles.isEmpty() ? null : throttles.get(link(from));
          if (throttle != null) {
            throttle.pass(n);
          }
          Duration delay = delays.isEmpty() ? null : delays.get(link(from));
          line.write(to.getOutputStream(), buffer, n, delay);
        }
        line.drain();
      } catch (IOException | InterruptedException e) {
        held.remove(to);
      } finally {
        if (wasStranded) {
          // The callee must get the bytes, and act on them before it sees the connection end.
          awaitDelivery();
          LockSupport.parkNanos(LINGER.toNanos());
        }
        hangUp();
      }
    }

    private void awaitDelivery() {
      while (stranded.contains(this)) {
        LockSupport.parkNanos(Duration.ofMillis(POLL_MILLIS).toNanos());
      }
    }

    private boolean isBlocked() throws IOException {
      Block block =
          blocks.isEmpty()
              ? null
              : blocks.get(new Dial(link(caller).from(), caller.getLocalPort()));
      if (block == Block.RESET) {
        throw new IOException("blocked");
      }
      return block != null;
    }

    /// Finding the caller reads `/proc`, so it waits until a cut makes it matter.
    private synchronized Link link(Socket from) throws IOException {
      if (callerName == null) {
        callerName = owners.find(caller.getPort(), caller.getLocalPort(), openAtNanos);
      }
      return from.equals(caller) ? new Link(callerName, node) : new Link(node, callerName);
    }

    private void hangUp() {
      lines.remove(this);
      shut(caller);
      shut(callee);
    }
  }
}
