package io.refloat.protocol;

import static io.refloat.protocol.GrpcNetwork.FLOW_CONTROL_WINDOW_BYTES;
import static io.refloat.protocol.GrpcNetwork.MAX_MESSAGE_BYTES;

import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.grpc.util.MutableHandlerRegistry;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.lanes.LanePort;
import io.refloat.protocol.paths.PeerPaths;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds and starts the server on one address of a {@link GrpcNetwork}. */
record GrpcPort(
    Address address,
    boolean hasOwnLoops,
    Optional<TlsCredentials> tls,
    ClusterGuard guard,
    PeerPaths paths,
    Metrics metrics) {
  private static final int MAX_CALLS_PER_CONNECTION = 16_384;

  GrpcListener serve(Routes routes, List<ServerServiceDefinition> streaming) {
    var memory = new RequestMemory(Runtime.getRuntime().maxMemory());
    List<ServerServiceDefinition> services =
        Stream.concat(streaming.stream(), Stream.of(paths.service()))
            .map(service -> RequestScreen.guardService(service, memory))
            .map(paths::notingIntroductions)
            .toList();
    var lanePort =
        new LanePort(
            LaneMethods.among(routes, streaming, memory, metrics),
            tls.isPresent(),
            guard::admits,
            memory::tryReserve);
    Optional<EventLoopGroup> beatLoop = routes.beat().map(EventLoops::onThe);
    BiConsumer<ChannelPipeline, GrpcHttp2ConnectionHandler> prepare =
        (pipeline, http2) -> {
          beatLoop.ifPresent(it -> pipeline.channel().attr(ConnectionHandover.BEAT_LOOP).set(it));
          prepareToServe(pipeline, http2, lanePort);
        };
    Server server =
        serverFor(it -> Negotiators.preparing(it, prepare))
            .intercept(Callers.NOTING)
            .intercept(guard)
            .addStreamTracerFactory(StreamGuard.factoryFor(routes, streaming))
            .addServices(services)
            .fallbackHandlerRegistry(registryOf(routes, memory))
            .build();
    GrpcListener calls = start(server, Duration.ZERO).alsoClosing(lanePort::close);
    return calls.alsoClosing(() -> beatLoop.ifPresent(EventLoopGroup::shutdownGracefully));
  }

  private static void prepareToServe(
      ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2, LanePort lanes) {
    TransferSigns.give(http2);
    ReplyPace.watch(pipeline);
    CallFrames.serve(pipeline, http2);
    lanes.watch(pipeline);
  }

  GrpcListener serveForeign(
      List<ServerServiceDefinition> services,
      ServerStreamTracer.Factory tracer,
      List<ServerTransportFilter> filters) {
    BiConsumer<ChannelPipeline, GrpcHttp2ConnectionHandler> prepare = ForeignResets::watch;
    NettyServerBuilder port =
        serverFor(it -> Negotiators.preparing(it, prepare.andThen(Http2Pings::offer)))
            .addStreamTracerFactory(tracer)
            .addServices(services);
    filters.forEach(port::addTransportFilter);
    return start(port.build(), Timeouts.DEFAULT.call());
  }

  private GrpcListener start(Server server, Duration draining) {
    try {
      server.start();
    } catch (IOException e) {
      Throwable why = Objects.requireNonNullElse(e.getCause(), e);
      throw new UncheckedIOException("cannot listen on " + address + ": " + why.getMessage(), e);
    }
    return new GrpcListener(
        new Address(address.host(), server.getPort()), server, draining, () -> {});
  }

  private NettyServerBuilder serverFor(UnaryOperator<ProtocolNegotiator> wrap) {
    NettyServerBuilder port =
        guardedServerFor(new InetSocketAddress(address.host(), address.port()), wrap);
    return port.bossEventLoopGroup(
            hasOwnLoops ? EventLoops.Arrivals.GROUP : EventLoops.Common.ACCEPTOR)
        .workerEventLoopGroup(hasOwnLoops ? EventLoops.Arrivals.GROUP : EventLoops.Common.GROUP)
        .channelType(EventLoops.Port.SOCKET)
        .directExecutor()
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
        .permitKeepAliveWithoutCalls(true)
        .permitKeepAliveTime(1, TimeUnit.SECONDS);
  }

  private NettyServerBuilder guardedServerFor(
      InetSocketAddress socket, UnaryOperator<ProtocolNegotiator> wrap) {
    var limit = ConnectionLimit.forHeap(MAX_CALLS_PER_CONNECTION);
    if (tls.isEmpty()) {
      return NettyServerBuilder.forAddress(
          socket, limit.around(wrap.apply(Negotiators.forServingPlainly(hasOwnLoops))));
    }
    ServerCredentials credentials = limit.around(wrap.apply(Negotiators.forServing(tls.get())));
    var control = new AccessControl(metrics);
    return NettyServerBuilder.forAddress(socket, credentials)
        .addTransportFilter(control)
        .intercept(control);
  }

  private MutableHandlerRegistry registryOf(Routes routes, RequestMemory memory) {
    var services = new HashMap<String, ServerServiceDefinition.Builder>();
    for (Routes.Route<?, ?> route : routes.all()) {
      String service = Objects.requireNonNull(route.method().getServiceName());
      addTo(services.computeIfAbsent(service, ServerServiceDefinition::builder), route, memory);
    }
    var registry = new MutableHandlerRegistry();
    services
        .values()
        .forEach(service -> registry.addService(paths.notingIntroductions(service.build())));
    return registry;
  }

  private <Q, R> void addTo(
      ServerServiceDefinition.Builder service, Routes.Route<Q, R> route, RequestMemory memory) {
    RequestScreen<Q> screen = route.screen(memory);
    var meter = new CallMeter<>(route, metrics);
    Routes.Route<Q, R> metered = meter.metered();
    ServerCallHandler<Screened<Q>, R> handler =
        ServerCalls.asyncUnaryCall((request, caller) -> answer(metered, request, caller));
    var admitted = new LargeRequestAdmission<>(handler, route.arrivingBytes());
    if (route.method().equals(DataGrpc.getWriteMethod())) {
      service.addMethod(
          QueuedWrites.forPort(screen.guard(route.method())),
          new QueuedWrites<>(handler, admitted, route.arrivingBytes()));
    } else {
      service.addMethod(screen.guard(route.method()), admitted);
    }
    if (CallStreams.mayShare(route.method())) {
      var twin = CallStreams.twinOf(route.method());
      service.addMethod(
          RequestScreen.of(twin, memory).guard(twin),
          (call, headers) -> new ServerCallMux<>(call, route, meter, screen, headers, guard));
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
