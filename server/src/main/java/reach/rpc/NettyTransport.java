package reach.rpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Credentials;
import reach.cluster.Incarnation;
import reach.cluster.NodeConfig;

/// Calls over TCP with mutual TLS: one connection to each peer that is called, opened on first use
/// and again after it fails. A call to this node's own address never touches the network.
public final class NettyTransport implements IncarnationTransport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);
  private static final int CONNECT_TIMEOUT_MS = 3_000;
  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(50);

  private final Handlers handlers = new Handlers();
  private final Set<String> unresolved = ConcurrentHashMap.newKeySet();
  private final Map<Address, CallingLink> links = new ConcurrentHashMap<>();
  private final Link.Shared shared;
  private final SslContext callingTls;
  private final SslContext servingTls;
  private final EventLoopGroup loops;
  private volatile @Nullable Address self;

  /// Starts listening on the node's port for calls.
  public static NettyTransport start(NodeConfig config) throws IOException {
    NettyTransport transport = new NettyTransport(config.clusterId(), config.secrets());
    transport.listen(config.bind(), config.self().rpc());
    return transport;
  }

  /// A transport that only makes calls.
  ///
  /// @param secrets a folder with `ca.pem`, `node.pem` and `node.key`
  public NettyTransport(String clusterId, Path secrets) throws IOException {
    this(new Link.Shared(clusterId, heapShare(), heapShare(), 1_000), secrets);
  }

  NettyTransport(Link.Shared shared, Path secrets) throws IOException {
    this.shared = shared;
    List<X509Certificate> authority = Credentials.authorities(secrets);
    Credentials own = Credentials.ofNode(secrets);
    // Membership is what is checked: the cluster's authority signs nothing but its own nodes.
    callingTls =
        build(
            SslContextBuilder.forClient()
                .keyManager(own.key(), own.chain())
                .endpointIdentificationAlgorithm(null),
            authority);
    servingTls =
        build(
            SslContextBuilder.forServer(own.key(), own.chain()).clientAuth(ClientAuth.REQUIRE),
            authority);
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 3);
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("rpc", true), NioIoHandler.newFactory());
  }

  private static Budget heapShare() {
    long quarter = Runtime.getRuntime().maxMemory() / 4;
    return new Budget(Math.clamp(quarter, MAX_MESSAGE_BYTES, 2L * MAX_MESSAGE_BYTES));
  }

  private static SslContext build(SslContextBuilder builder, List<X509Certificate> authority)
      throws IOException {
    return builder
        .trustManager(authority)
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }

  void listen(String bind, Address address) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, 4096)
            .childHandler(
                pipeline(
                    servingTls,
                    channel ->
                        new ServingLink(channel.eventLoop(), shared, handlers, address.node())))
            .bind(bind, address.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on %s:%d: %s".formatted(bind, address.port(), bound.cause().getMessage()),
          bound.cause());
    }
    self = address;
  }

  @Override
  public CompletableFuture<Message> call(
      Address to, String method, @Nullable Incarnation caller, byte[] request, Deadline deadline) {
    if (request.length > MAX_MESSAGE_BYTES) {
      return CompletableFuture.failedFuture(Refusals.tooLarge(method, request.length));
    }
    CompletableFuture<Message> reply;
    if (to.equals(self)) {
      reply = handlers.run(method, caller, request, deadline.remaining(), () -> {});
    } else {
      reply = new CompletableFuture<>();
      linkTo(to).call(method, caller, request, deadline, reply);
    }
    Timers.expire(reply, deadline, () -> "timed out waiting for " + method + " from " + to);
    return reply;
  }

  @Override
  public void serve(String method, Dispatcher dispatcher, Handler handler) {
    handlers.serve(method, dispatcher, handler);
  }

  @Override
  public void serve(String method, Dispatcher dispatcher, IncarnationHandler handler) {
    handlers.serve(method, dispatcher, handler);
  }

  /// The bytes of the messages that are being received, handled or sent.
  public long heldBytes() {
    return shared.incoming().heldBytes() + shared.outgoing().heldBytes();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private CallingLink linkTo(Address peer) {
    CallingLink link = links.get(peer);
    if (link != null && !link.isClosed()) {
      return link;
    }
    CallingLink fresh = new CallingLink(loops.next(), shared, peer);
    if (link == null ? links.putIfAbsent(peer, fresh) != null : !links.replace(peer, link, fresh)) {
      return linkTo(peer);
    }
    // Looking up a name blocks, so it stays off the event loop.
    Thread.startVirtualThread(() -> connect(fresh, peer, link != null));
    return fresh;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void connect(CallingLink link, Address peer, boolean again) {
    if (again) {
      LockSupport.parkNanos(RECONNECT_PAUSE.toNanos());
    }
    InetSocketAddress address = new InetSocketAddress(peer.host(), peer.port());
    if (address.isUnresolved()) {
      if (unresolved.add(peer.host())) {
        LOG.warn("The host name {} does not resolve", peer.host());
      }
      link.execute(() -> link.close("its host name does not resolve"));
      return;
    }
    unresolved.remove(peer.host());
    link.execute(
        () ->
            new Bootstrap()
                .group(link.loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                // Or the local port that we are dealt could keep a restarting node from its own.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(pipeline(callingTls, _ -> link))
                .connect(address)
                .addListener(
                    connected -> {
                      if (!connected.isSuccess()) {
                        link.close(describe(connected.cause()));
                      }
                    }));
  }

  private static String describe(Throwable failure) {
    boolean refused =
        failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
    return refused ? Refusals.NOT_LISTENING : String.valueOf(failure.getMessage());
  }

  private static ChannelInitializer<Channel> pipeline(
      SslContext tls, Function<Channel, Link> link) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel
            .config()
            .setWriteBufferWaterMark(
                new WriteBufferWaterMark(2 * Frame.CHUNK_BYTES, 4 * Frame.CHUNK_BYTES));
        SslHandler encryption = tls.newHandler(channel.alloc());
        encryption.setHandshakeTimeoutMillis(0); // The link closes itself if no greeting comes.
        channel.pipeline().addLast(encryption, Frame.splitter(), link.apply(channel));
      }
    };
  }
}
