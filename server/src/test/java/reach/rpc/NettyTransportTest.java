package reach.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Authority;
import reach.cluster.Incarnation;
import reach.cluster.Member;

class NettyTransportTest {
  private static final int BUDGET_BYTES = 32 << 20;
  private static final byte[] HELLO = "hello".getBytes(UTF_8);

  @TempDir Path folder;
  private final List<NettyTransport> opened = new ArrayList<>();
  private final AtomicInteger echoed = new AtomicInteger();
  private final CountDownLatch release = new CountDownLatch(1);
  private final AtomicReference<Deadline> held = new AtomicReference<>();
  private Path secrets;
  private Authority authority;
  private Address address;
  private NettyTransport server;
  private NettyTransport caller;

  @BeforeEach
  void start() throws IOException {
    secrets = folder.resolve("secrets");
    authority = Authority.create("one");
    authority.issue("n0", "127.0.0.1", secrets);
    try (ServerSocket free = listener()) {
      address = new Address("127.0.0.1", free.getLocalPort(), "n0");
    }
    server = startServer();
    caller = transport("one", secrets, 1_000);
  }

  @AfterEach
  void stop() {
    release.countDown();
    opened.forEach(NettyTransport::close);
  }

  @Test
  void messagesOfEverySizeArriveIntactAndLeaveNothingHeld() {
    Random random = new Random(1);
    int chunk = Frame.CHUNK_BYTES;
    List<byte[]> requests = new ArrayList<>();
    for (int size : new int[] {0, 1, chunk - 1, chunk, chunk + 1, 3 * chunk, 9_000_001, 700_000}) {
      requests.add(new byte[size]);
      random.nextBytes(requests.getLast());
    }
    var replies = requests.stream().map(request -> call(caller, "echo", request)).toList();

    for (int i = 0; i < requests.size(); i++) {
      assertThat(replies.get(i).join()).isEqualTo(requests.get(i));
    }
    awaitNothingHeld();
  }

  @Test
  void aTrailerArrivesApartFromItsBodyWhereverAFrameEnds() {
    byte[] trailer = "0123456789abcdef".getBytes(UTF_8);
    server.serve(
        "trailed",
        Transport.Dispatcher.IO_THREAD,
        (_, request, _) -> new Message(request, trailer));
    var random = new Random(1);
    int chunk = Frame.CHUNK_BYTES;
    for (int size : new int[] {0, 1, chunk - 17, chunk - 16, chunk - 7, chunk, 8 * chunk - 7}) {
      byte[] request = new byte[size];
      random.nextBytes(request);
      Message reply =
          caller.call(address, "trailed", new Incarnation("h", 0), request, patiently()).join();

      assertThat(reply.body()).isEqualTo(request);
      assertThat(reply.trailer()).isEqualTo(trailer);
    }
    awaitNothingHeld();
  }

  @Test
  void aNodeNeverAnswersForAnotherThatHadItsAddress() {
    var gone = new Member("gone", List.of(), "d", address.host(), address.port() - 1);

    for (NettyTransport from : List.of(caller, server)) {
      assertThat(call(from, "echo", HELLO).join()).isEqualTo(HELLO);
      Deadline deadline = Deadline.after(Duration.ofSeconds(60));
      assertThat(refusalOf(from.call(gone.rpc(), "echo", HELLO, deadline)).detail())
          .contains("another node, n0, listens there");
    }
    assertThat(echoed).hasValue(2);
  }

  @Test
  void smallCallPassesBulkTransferQueuedBeforeIt() {
    server.serve("take", (_, _) -> new byte[] {(byte) echoed.get()});

    CompletableFuture<byte[]> bulk = call(caller, "take", new byte[BUDGET_BYTES]);
    CompletableFuture<byte[]> small = call(caller, "echo", HELLO);

    assertThat(small.join()).isEqualTo(HELLO);
    assertThat(bulk.join()).as("small calls served before the bulk one").containsExactly(1);
  }

  @Test
  void aRequestThatWaitsForItsTurnIsReleasedAndSkippedOnceItsCallerGivesUp() {
    var turn = new CompletableFuture<Runnable>();
    server.serve(
        "queued",
        (_, _, handling) -> CompletableFuture.completedFuture(turn.complete(handling)),
        (_, _) -> new byte[echoed.incrementAndGet()]);
    CompletableFuture<byte[]> reply = call(caller, "queued", HELLO);
    Runnable handling = turn.join();
    assertThat(server.heldBytes()).isEqualTo(HELLO.length);

    reply.cancel(false);

    awaitNothingHeld();
    handling.run();
    assertThat(echoed).hasValue(0);
  }

  @Test
  void aDispatcherCanRefuseAtOnceOrLater() {
    var full = new Refusal(Reason.OVERLOADED, "full");
    server.serve(
        "later", (_, _, _) -> CompletableFuture.failedFuture(full), (request, _) -> request);
    server.serve(
        "now",
        (_, _, _) -> {
          throw full;
        },
        (request, _) -> request);

    assertThat(refusalOf(call(caller, "later", HELLO))).hasMessage("full");
    assertThat(refusalOf(call(caller, "now", HELLO))).hasMessage("full");
    awaitNothingHeld();
  }

  @Test
  void refusalKeepsItsReasonDetailAndSegments() {
    server.serve(
        "refuse",
        (_, _) -> {
          throw new Refusal(Reason.UNKNOWN_SEGMENTS, "no such é", List.of("a", "b"));
        });

    Refusal refusal = refusalOf(call(caller, "refuse", HELLO));

    assertThat(refusal.reason()).isEqualTo(Reason.UNKNOWN_SEGMENTS);
    assertThat(refusal.detail()).isEqualTo("no such é");
    assertThat(refusal.segments()).containsExactly("a", "b");
    assertThat(refusalOf(call(caller, "absent", HELLO)).reason()).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void callEndsAtItsDeadline() {
    Deadline soon = Deadline.after(Duration.ofMillis(200));

    assertThat(refusalOf(caller.call(address, "hold", HELLO, soon))).hasMessageContaining("timed");
    assertThat(soon.passed()).isTrue();
  }

  @Test
  void cancellingMakesTheHandlersDeadlinePass() {
    CompletableFuture<byte[]> call = call(caller, "hold", HELLO);
    await().until(() -> held.get() != null);
    assertThat(held.get().remaining()).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(31));

    call.cancel(false);

    await().until(() -> held.get().passed());
  }

  @Test
  void callsCancelledAtAnyPointLeakNothing() throws InterruptedException {
    Random random = new Random(2);
    for (int i = 0; i < 200; i++) {
      CompletableFuture<byte[]> call = call(caller, "echo", new byte[random.nextInt(2 << 20)]);
      Thread.sleep(Duration.ofNanos(random.nextInt(8_000_000)));
      call.cancel(false);
    }

    awaitNothingHeld();
    assertThat(call(caller, "echo", HELLO).join()).isEqualTo(HELLO);
  }

  @Test
  void fullNodeRefusesBulkStillTakesSmallCallsAndRecovers() {
    CompletableFuture<byte[]> first = call(caller, "hold", new byte[BUDGET_BYTES]);
    await().until(() -> held.get() != null);

    assertThat(refusalOf(call(caller, "echo", new byte[1 << 20])).reason())
        .isEqualTo(Reason.OVERLOADED);
    assertThat(call(caller, "echo", HELLO).join()).isEqualTo(HELLO);

    release.countDown();
    first.join();
    awaitNothingHeld();
    assertThat(call(caller, "echo", new byte[1 << 20]).join()).hasSize(1 << 20);
  }

  @Test
  void callsResumeAfterThePeerRestarts() throws IOException {
    CompletableFuture<byte[]> interrupted = call(caller, "hold", HELLO);
    await().until(() -> held.get() != null);

    server.close();
    assertThat(refusalOf(interrupted)).hasMessageContaining("cannot reach " + address);
    assertThat(refusalOf(call(caller, "echo", HELLO)).reason()).isEqualTo(Reason.UNAVAILABLE);

    startServer();
    assertThat(call(caller, "echo", HELLO).join()).isEqualTo(HELLO);
  }

  @Test
  void silentPeerIsGivenUpBeforeTheDeadline() throws IOException {
    try (ServerSocket mute = listener()) {
      Address to = new Address("127.0.0.1", mute.getLocalPort());
      NettyTransport impatient = transport("one", secrets, 20);

      assertThat(refusalOf(impatient.call(to, "echo", HELLO, patiently())))
          .hasMessageContaining("silent");
    }
  }

  @Test
  void slowHandlerOnLivePeerIsNotMistakenForSilence() throws Exception {
    call(caller, "echo", HELLO).join();
    CompletableFuture<byte[]> call = call(transport("one", secrets, 200), "hold", HELLO);

    Thread.sleep(200 * 2 * Link.SILENT_TICKS);
    release.countDown();

    assertThat(call.join()).isEmpty();
  }

  @Test
  void anOpenLinkEndsWhenItsPeersCertificateExpires() throws IOException {
    Path brief = folder.resolve("brief");
    authority.issue("n1", "127.0.0.1", brief);
    authority.certify("n1", "127.0.0.1", brief, Duration.ofSeconds(15));
    NettyTransport expiring = transport("one", brief, 1_000);
    assertThat(call(expiring, "echo", HELLO).join()).isEqualTo(HELLO);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> call(expiring, "echo", HELLO).handle((_, failure) -> failure != null).join());
    assertThat(refusalOf(call(expiring, "echo", HELLO))).hasMessageContaining("cannot reach");
  }

  @Test
  void certificateOfAnotherAuthorityGetsNothing() throws IOException {
    Path foreign = folder.resolve("foreign");
    Authority.create("one").issue("n0", "127.0.0.1", foreign);
    // It trusts the server, so it is the server that has to refuse.
    Files.copy(
        secrets.resolve("ca.pem"), foreign.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);

    Refusal refusal = refusalOf(call(transport("one", foreign, 1_000), "echo", HELLO));

    assertThat(refusal).hasMessageContaining("cannot reach");
    assertThat(echoed).hasValue(0);
  }

  @Test
  void nodeOfAnotherClusterIsRefusedByName() throws IOException {
    assertThat(refusalOf(call(transport("two", secrets, 1_000), "echo", HELLO)))
        .hasMessageContaining("belongs to cluster one, not two");
    assertThat(echoed).hasValue(0);
  }

  @Test
  void callToSelfSkipsTheNetwork() {
    assertThat(call(server, "echo", HELLO).join()).isSameAs(HELLO);
  }

  private NettyTransport startServer() throws IOException {
    NettyTransport transport = transport("one", secrets, 1_000);
    transport.listen("127.0.0.1", address);
    transport.serve(
        "echo",
        (request, _) -> {
          echoed.incrementAndGet();
          return request;
        });
    transport.serve(
        "hold",
        (_, deadline) -> {
          held.set(deadline);
          release.await();
          return new byte[0];
        });
    return transport;
  }

  private NettyTransport transport(String cluster, Path keys, long tickMillis) throws IOException {
    opened.add(
        new NettyTransport(
            new Link.Shared(
                cluster, new Budget(BUDGET_BYTES), new Budget(BUDGET_BYTES), tickMillis),
            keys));
    return opened.getLast();
  }

  private void awaitNothingHeld() {
    await().until(() -> caller.heldBytes() == 0 && server.heldBytes() == 0);
  }

  private CompletableFuture<byte[]> call(Transport from, String method, byte[] request) {
    return from.call(address, method, request, patiently());
  }

  private static ServerSocket listener() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  static Deadline patiently() {
    return Deadline.after(Duration.ofSeconds(30));
  }

  static Refusal refusalOf(CompletableFuture<byte[]> call) {
    return catchThrowableOfType(Refusal.class, () -> Refusals.await(call));
  }
}
