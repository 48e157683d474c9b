package io.refloat.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.grpc.util.MutableHandlerRegistry;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.RetryPatience;
import io.refloat.environment.Timeouts;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.paths.PeerPaths;
import io.refloat.protocol.probes.ProbePort;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.ProcessCredentials;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The real network: one gRPC connection to each peer, with callbacks on the network's threads. */
public final class GrpcNetwork implements Network, Network.Gradual {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
  private static final int MAX_CALLS_PER_CONNECTION = 16_384;
  private static final Duration KEEP_ALIVE = Duration.ofSeconds(10);

  private final Map<Address, PeerCalls> peers = new ConcurrentHashMap<>();
  private final Map<Long, CallFrames.Receiver> streams = new ConcurrentHashMap<>();
  private final Map<Address, EventLoop> loopsOfPeers = new ConcurrentHashMap<>();
  private final Optional<TlsCredentials> tls;
  private final Metrics metrics;
  private final VersionGate version;
  private final ClusterGuard guard;
  private final PeerPaths paths;
  private final LoopConnections<PeerCalls> loopConnections =
      new LoopConnections<>(this::openOnLoop, channel -> new PeerCalls(channel, streams, () -> {}));
  private final Set<Address> controlPeers = ConcurrentHashMap.newKeySet();
  private volatile @Nullable ProbePort probes;
  private volatile boolean portHasOwnLoops;
  private volatile boolean listens;
  private volatile boolean lendsLoops;
  private volatile boolean offersToRelay;

  /** With the {@link ProcessCredentials}, and no metrics. */
  public GrpcNetwork() {
    this(ProcessCredentials.get(), Metrics.NONE);
  }

  /** With credentials every connection, in or out, is mutual TLS, and roles are enforced. */
  public GrpcNetwork(Optional<TlsCredentials> tls, Metrics metrics) {
    this(tls, metrics, VersionRange.OF_THIS_BUILD);
  }

  /** The same for a process that supports other cluster versions than this build does. */
  public GrpcNetwork(Optional<TlsCredentials> tls, Metrics metrics, VersionRange supported) {
    this.version = new VersionGate(supported);
    this.guard = new ClusterGuard(version);
    this.tls = tls;
    this.metrics = metrics;
    paths = new PeerPaths(this::openChannel, this::awaitTurnOfLoops, Timeouts.DEFAULT, metrics);
  }

  private void awaitTurnOfLoops() {
    if (listens) {
      EventLoops.Common.awaitTurn();
    }
  }

  /** The channel to a peer, for streams. */
  public Channel channel(Address to) {
    return peer(to).channel;
  }

  @Override
  public <Q, R> ClientCall<Q, R> stream(Address to, MethodDescriptor<Q, R> method) {
    return peer(to).newCall(method, CallOptions.DEFAULT);
  }

  private PeerCalls peer(Address address) {
    return peers.computeIfAbsent(
        address, it -> new PeerCalls(paths.to(it), streams, paths.signOfLife(it)));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return transfer(to, method, request, new RetryPatience(timeout, timeout));
  }

  @Override
  public <Q, R> CompletableFuture<R> transfer(
      Address to, MethodDescriptor<Q, R> method, Q request, RetryPatience patience) {
    return Network.withoutThrowing(() -> send(to, method, request, patience));
  }

  private <Q, R> CompletableFuture<R> send(
      Address to, MethodDescriptor<Q, R> method, Q request, RetryPatience patience) {
    if (!CallStreams.mayShare(method)
        || !(request instanceof MessageLite)
        || LargeRequestAdmission.isLarge(request)) {
      return peer(to).callAlone(method, request, patience);
    }
    return ask(to, method, CallStreams.encode(request), patience)
        .thenApply(reply -> CallStreams.decode(method.getResponseMarshaller(), reply));
  }

  private CompletableFuture<ByteString> ask(
      Address to, MethodDescriptor<?, ?> method, ByteString request, RetryPatience patience) {
    boolean mayBeNear = CallStreams.mayUseClientsLoops(method) && !paths.isRelayed(to);
    PeerCalls near = mayBeNear ? loopConnections.ofThisLoop(to) : null;
    if (near == null) {
      return peer(to).ask(method, request, patience);
    }
    return near.ask(method, request, patience)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null
                  && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                loopConnections.drop(near);
              }
            });
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    return listen(address, routes, List.of());
  }

  @Override
  public Listener listen(Address address, Routes routes, List<ServerServiceDefinition> streaming) {
    listens = true;
    var memory = new RequestMemory(Runtime.getRuntime().maxMemory());
    List<ServerServiceDefinition> services =
        Stream.concat(streaming.stream(), Stream.of(paths.service()))
            .map(service -> RequestScreen.guardService(service, memory))
            .map(paths::notingIntroductions)
            .toList();
    Server server =
        serverFor(address, it -> Negotiators.preparing(it, GrpcNetwork::prepareToServe))
            .intercept(Callers.NOTING)
            .intercept(guard)
            .addStreamTracerFactory(StreamGuard.factoryFor(routes, streaming))
            .addServices(services)
            .fallbackHandlerRegistry(registryOf(routes, memory))
            .build();
    return withProbePort(start(server, address, Duration.ZERO));
  }

  private static void prepareToServe(ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2) {
    TransferSigns.give(http2);
    ReplyPace.watch(pipeline);
    CallFrames.serve(pipeline, http2);
  }

  /** A node without one serves as well, but only the slower detector would notice its loss. */
  private Listener withProbePort(GrpcListener calls) {
    try {
      ProbePort port = ProbePort.open(calls.address(), Environment.system());
      probes = port;
      return new GrpcListener(calls.address(), calls.server(), calls.draining(), port::close);
    } catch (IOException e) {
      LoggerFactory.getLogger(GrpcNetwork.class)
          .warn("Cannot answer probes on the UDP port {}: {}", calls.address(), e.getMessage());
      return calls;
    }
  }

  /** For a stand-in, which must fall silent while its process runs on. */
  public Optional<ProbePort> probePort() {
    return Optional.ofNullable(probes);
  }

  @Override
  public void probe(Address to, Runnable onEcho) {
    ProbePort port = probes;
    if (port != null) {
      port.probe(to, onEcho);
    }
  }

  /**
   * Serves another system's protocol, with the same TLS, roles and limit on connections as every
   * port. The services must not block, and must bound their own memory, for which {@code tracer}
   * sees every call's bytes as they arrive. Such callers cannot retry safely, so closing lets their
   * calls end first. Each connection has {@link CallerPings}.
   */
  public Listener listenForForeignCallers(
      Address address,
      List<ServerServiceDefinition> services,
      ServerStreamTracer.Factory tracer,
      ServerTransportFilter... filters) {
    BiConsumer<ChannelPipeline, GrpcHttp2ConnectionHandler> prepare = ForeignResets::watch;
    NettyServerBuilder port =
        serverFor(address, it -> Negotiators.preparing(it, prepare.andThen(Http2Pings::offer)))
            .addStreamTracerFactory(tracer)
            .addServices(services);
    List.of(filters).forEach(port::addTransportFilter);
    return start(port.build(), address, Timeouts.DEFAULT.call());
  }

  private static GrpcListener start(Server server, Address address, Duration draining) {
    try {
      server.start();
    } catch (IOException e) {
      Throwable why = Objects.requireNonNullElse(e.getCause(), e);
      throw new UncheckedIOException("cannot listen on " + address + ": " + why.getMessage(), e);
    }
    return new GrpcListener(
        new Address(address.host(), server.getPort()), server, draining, () -> {});
  }

  private NettyServerBuilder serverFor(Address address, UnaryOperator<ProtocolNegotiator> wrap) {
    NettyServerBuilder port =
        guardedServerFor(new InetSocketAddress(address.host(), address.port()), wrap);
    return port.bossEventLoopGroup(
            portHasOwnLoops ? EventLoops.Arrivals.GROUP : EventLoops.Common.ACCEPTOR)
        .workerEventLoopGroup(portHasOwnLoops ? EventLoops.Arrivals.GROUP : EventLoops.Common.GROUP)
        .channelType(EventLoops.Port.SOCKET)
        .directExecutor()
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
        .permitKeepAliveWithoutCalls(true)
        .permitKeepAliveTime(1, TimeUnit.SECONDS);
  }

  private NettyServerBuilder guardedServerFor(
      InetSocketAddress address, UnaryOperator<ProtocolNegotiator> wrap) {
    var limit = ConnectionLimit.forHeap(MAX_CALLS_PER_CONNECTION);
    if (tls.isEmpty()) {
      return NettyServerBuilder.forAddress(
          address, limit.around(wrap.apply(Negotiators.forServingPlainly(portHasOwnLoops))));
    }
    ServerCredentials credentials = limit.around(wrap.apply(Negotiators.forServing(tls.get())));
    var control = new AccessControl(metrics);
    return NettyServerBuilder.forAddress(address, credentials)
        .addTransportFilter(control)
        .intercept(control);
  }

  @Override
  public void useControlLoopFor(Address peer) {
    controlPeers.add(peer);
  }

  /** So that a flood of requests delays no node's call, and none that this process makes. */
  public void usePortLoops() {
    portHasOwnLoops = true;
  }

  /** Lets a {@link BlockingCaller} run its own call. Called before the first, and returns this. */
  public GrpcNetwork lendingLoopsToCallers() {
    lendsLoops = Epoll.isAvailable();
    return this;
  }

  /** Offers the nodes that this one calls to relay for them. Called before the first call. */
  public void offerToRelayAt(Address own) {
    paths.introduceAs(own);
    offersToRelay = true;
  }

  @Override
  public void keepRelays(List<Address> earlier, Consumer<List<Address>> onChange) {
    paths.keepRelays(earlier, onChange);
  }

  @Override
  public Executor afterTurn(Environment environment) {
    return NetworkTurns::runAfterTurn;
  }

  @Override
  public PeerThread threadOf(Address peer, Environment environment) {
    EventLoop loop = loopsOfPeers.computeIfAbsent(peer, it -> loopsForCalls().next());
    return new PeerThread(loop, loop::inEventLoop);
  }

  private EventLoopGroup loopsForCalls() {
    return lendsLoops ? EventLoops.Callers.GROUP : EventLoops.Common.GROUP;
  }

  @Override
  public boolean offersToRelay() {
    return offersToRelay;
  }

  private ManagedChannel openChannel(Address socket, Address peer) {
    NettyChannelBuilder builder = channelFor(socket, () -> peer(peer).noteProgress());
    if (controlPeers.contains(peer)) {
      builder.eventLoopGroup(EventLoops.Control.GROUP).channelType(NioSocketChannel.class);
    } else {
      EventLoop own = loopsOfPeers.get(peer);
      builder
          .eventLoopGroup(own != null ? own : loopsForCalls())
          .channelType(lendsLoops ? EpollSocketChannel.class : EventLoops.Serving.OUTGOING);
    }
    return open(builder, socket, peer);
  }

  private ManagedChannel openOnLoop(Address peer, EventLoop loop) {
    NettyChannelBuilder builder =
        channelFor(peer, () -> {})
            .eventLoopGroup(loop)
            .channelType(EventLoops.Serving.OUTGOING)
            .idleTimeout(KEEP_ALIVE.toSeconds(), TimeUnit.SECONDS);
    return open(builder, peer, peer);
  }

  private ManagedChannel open(NettyChannelBuilder builder, Address socket, Address peer) {
    if (listens || portHasOwnLoops || controlPeers.contains(peer)) {
      builder.maxInboundMetadataSize(NodeMark.HEADER_LIMIT);
    }
    builder
        .directExecutor()
        // A second delivery could be applied although the first was refused.
        .disableRetry()
        .intercept(guard.callsTo(peer), paths.introducing())
        .disableServiceConfigLookUp()
        .proxyDetector(target -> null)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .keepAliveTime(KEEP_ALIVE.toSeconds(), TimeUnit.SECONDS)
        // The handshake has no time limit of its own, and no call exists until it has ended.
        .keepAliveWithoutCalls(true)
        .keepAliveTimeout(KEEP_ALIVE.toSeconds(), TimeUnit.SECONDS);
    return NameWatch.build(socket.host(), builder::addTransportFilter, builder::build);
  }

  private NettyChannelBuilder channelFor(Address address, Runnable onProgress) {
    ChannelCredentials credentials =
        Negotiators.forCalling(
            tls,
            (pipeline, http2) -> {
              TransferSigns.watch(http2, onProgress);
              CallFrames.call(pipeline, http2, streams);
            });
    var builder = NettyChannelBuilder.forAddress(address.host(), address.port(), credentials);
    return tls.isEmpty() ? builder : builder.overrideAuthority(TlsCredentials.NODE_HOST_NAME);
  }

  @Override
  public CompletableFuture<Opinion> askOthersAbout(Address refusing) {
    return paths.askOthersAbout(refusing);
  }

  @Override
  public void bindTo(long clusterId) {
    guard.bindTo(clusterId);
  }

  @Override
  public long cluster() {
    return guard.cluster();
  }

  @Override
  public VersionGate version() {
    return version;
  }

  @Override
  public void refuseUntilBound() {
    guard.refuseUntilBound();
  }

  @Override
  public void close() {
    paths.close();
    loopConnections.close();
  }

  /** A connection that closes under a write is UNKNOWN to gRPC, and as broken as any to us. */
  static Status failureOf(Status status) {
    if (status.getCode() == Status.Code.UNKNOWN && status.getCause() instanceof IOException) {
      return Status.UNAVAILABLE
          .withDescription(status.getDescription())
          .withCause(status.getCause());
    }
    return status.isOk() ? Status.INTERNAL.withDescription("no reply") : status;
  }

  private MutableHandlerRegistry registryOf(Routes routes, RequestMemory memory) {
    var services = new HashMap<String, ServerServiceDefinition.Builder>();
    for (Routes.Route<?, ?> route : routes.all()) {
      String service = Objects.requireNonNull(route.method().getServiceName());
      addTo(
          services.computeIfAbsent(service, ServerServiceDefinition::builder),
          CallMeter.around(route, metrics),
          memory);
    }
    var registry = new MutableHandlerRegistry();
    services
        .values()
        .forEach(service -> registry.addService(paths.notingIntroductions(service.build())));
    return registry;
  }

  private static <Q, R> void addTo(
      ServerServiceDefinition.Builder service, Routes.Route<Q, R> route, RequestMemory memory) {
    RequestScreen<Q> screen = route.screen(memory);
    ServerCallHandler<Screened<Q>, R> handler =
        ServerCalls.asyncUnaryCall((request, caller) -> answer(route, request, caller));
    service.addMethod(
        screen.guard(route.method()), new LargeRequestAdmission<>(handler, route.arrivingBytes()));
    if (CallStreams.mayShare(route.method())) {
      var twin = CallStreams.twinOf(route.method());
      service.addMethod(
          RequestScreen.of(twin, memory).guard(twin),
          (call, headers) -> new ServerCallMux<>(call, route, screen, headers));
    }
  }

  /** gRPC parses a unary call's request just before this, so none that is screened is dropped. */
  private static <Q, R> void answer(
      Routes.Route<Q, R> route, Screened<Q> request, StreamObserver<R> caller) {
    CompletableFuture<R> answered = route.answerScreened(request);
    CompletableFuture<Boolean> sent = StreamGuard.track(answered);
    // With a handler set, answering a caller who has left is ignored rather than thrown.
    ((ServerCallStreamObserver<R>) caller).setOnCancelHandler(() -> sent.complete(true));
    ((ServerCallStreamObserver<R>) caller).setOnCloseHandler(() -> sent.complete(true));
    StreamGuard.unlessGone(answered, sent)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                caller.onError(route.statusOf(failure).asRuntimeException());
              } else {
                caller.onNext(reply);
                caller.onCompleted();
              }
            });
  }
}
