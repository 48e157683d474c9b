package io.refloat.protocol.paths;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.protocol.control.FetchEditsRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The caller is cut off from a node by having its connections go to a port that never answers. */
class PeerPathsTest {
  private static final Address NOBODY = new Address("127.0.0.1", 1);

  private final List<AutoCloseable> toClose = new ArrayList<>();
  private final Set<Address> cut = ConcurrentHashMap.newKeySet();
  private final Set<Address> rejecting = ConcurrentHashMap.newKeySet();
  private final Map<Address, Address> forwarded = new ConcurrentHashMap<>();
  private final ServerSocket silence = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
  private final Address nowhere = new Address("127.0.0.1", silence.getLocalPort());
  private final PeerPaths caller =
      new PeerPaths(
          this::channel,
          () -> {},
          Timeouts.DEFAULT.withSilence(Duration.ofSeconds(1)),
          Metrics.NONE);

  PeerPathsTest() throws IOException {}

  @AfterEach
  void close() throws Exception {
    caller.close();
    silence.close();
    for (AutoCloseable each : toClose) {
      each.close();
    }
  }

  @Test
  void aPeerIsReachedThroughAnotherWhileItIsCutOffAndDirectlyAfterwards() {
    Address target = node().address();
    meet(node());
    cut.add(target);
    var large = new byte[20 << 20];
    new Random(1).nextBytes(large);

    soon().until(() -> echo(target, ByteString.copyFrom(large)).equals(ByteString.copyFrom(large)));
    assertThat(path(target).isRelayed()).isTrue();

    cut.clear();
    soon().until(() -> !path(target).isRelayed());
    assertThat(echo(target, ByteString.EMPTY)).isEmpty();
  }

  /** A port with a full backlog drops new connections' packets, as a cut does. */
  @Test
  void aConnectionThatStaysSilentAfterACutIsReplacedWithNobodysHelp() throws Exception {
    var door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    toClose.add(door);
    assertThatThrownBy(() -> fillBacklog(door)).isInstanceOf(SocketTimeoutException.class);
    var target = new Address("127.0.0.1", door.getLocalPort());
    cut.add(target);
    var stub = RelayGrpc.newBlockingStub(caller.to(target));
    assertThatThrownBy(
            () ->
                stub.withDeadlineAfter(Duration.ofSeconds(2))
                    .ping(PingMessage.getDefaultInstance()))
        .hasMessageContaining("DEADLINE_EXCEEDED");

    forwarded.put(target, node().address());
    Environment.system().start("accept", () -> acceptAll(door));

    soon().until(() -> ping(target));
  }

  /** The silent port accepts connections, so nothing looks like a cut. */
  @Test
  void aHalfOpenConnectionIsReplacedWithNobodysHelp() {
    var stub =
        RelayGrpc.newFutureStub(caller.to(nowhere)).withDeadlineAfter(Duration.ofSeconds(30));
    forwarded.put(nowhere, node().address());

    assertThatThrownBy(() -> stub.ping(PingMessage.getDefaultInstance()).get())
        .hasMessageContaining("UNAVAILABLE");
    soon().until(() -> ping(nowhere));
  }

  private void fillBacklog(ServerSocket door) throws IOException {
    while (true) {
      var socket = new Socket();
      toClose.add(socket);
      socket.connect(door.getLocalSocketAddress(), 200);
    }
  }

  private static void acceptAll(ServerSocket door) {
    try {
      while (true) {
        door.accept().close();
      }
    } catch (IOException e) {
      // The test is over.
    }
  }

  @Test
  void aPeerBehindAFirewallThatRejectsIsReachedThroughAnother() {
    Address target = node().address();
    meet(node());
    rejecting.add(target);

    soon().until(() -> echo(target, ByteString.EMPTY).isEmpty());

    assertThat(path(target).isRelayed()).isTrue();
  }

  @Test
  void aNodeWhosePeersAreAllCutOffIsRelayedByOneThatHasCalledIt() throws IOException {
    Address target = node().address();
    rejecting.add(target);
    var appends =
        ServerServiceDefinition.builder(CopiesGrpc.SERVICE_NAME)
            .addMethod(
                CopiesGrpc.getAppendMethod(), (call, headers) -> new ServerCall.Listener<>() {});
    Server own =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(caller.notingIntroductions(appends.build()))
            .build()
            .start();
    toClose.add(own::shutdownNow);
    var writer = new GrpcNetwork();
    writer.offerToRelayAt(listen(writer).address());

    writer.stream(new Address("127.0.0.1", own.getPort()), CopiesGrpc.getAppendMethod())
        .start(new ClientCall.Listener<>() {}, new Metadata());

    soon().until(() -> echo(target, ByteString.EMPTY).isEmpty());
    assertThat(path(target).isRelayed()).isTrue();
  }

  @Test
  void otherNodesTellADeadPeerFromALiveOneButOnlyIfTheyCanBeAsked() {
    Address live = node().address();
    assertThat(caller.askOthersAbout(NOBODY).join()).isEqualTo(Network.Opinion.UNKNOWN);
    meet(node());

    soon().until(() -> caller.askOthersAbout(live).join() == Network.Opinion.REACHED);
    soon().until(() -> caller.askOthersAbout(NOBODY).join() == Network.Opinion.REFUSED);
  }

  @Test
  void theLossOfARelayIsNoRefusalByThePeerAndAnotherIsFound() {
    Address target = node().address();
    Network.Listener first = node();
    meet(first);
    cut.add(target);
    soon().until(() -> echo(target, ByteString.EMPTY).isEmpty());

    meet(node());
    first.close();
    List<Throwable> failures = new ArrayList<>();
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .ignoreExceptionsMatching(failures::add)
        .until(() -> echo(target, ByteString.EMPTY).isEmpty());
    assertThat(failures).noneMatch(Network::neverSent);
  }

  /** A port gives such notice before a certificate expires. A log's appends are such a stream. */
  @Test
  void aBusyStreamDoesNotKeepATunnelInUseAfterThePeerHasAskedForANewConnection()
      throws IOException {
    Address target = nodeThatGivesNoticeAfter(Duration.ofSeconds(2));
    meet(node());
    rejecting.add(target);
    soon().until(() -> ping(target));
    var stream = caller.to(target).newCall(CopiesGrpc.getAppendMethod(), CallOptions.DEFAULT);
    stream.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(AppendReply reply) {
            Environment.system().after(Duration.ofMillis(20), () -> stream.request(1));
          }
        },
        new Metadata());
    stream.request(1);

    soon().pollDelay(Duration.ofSeconds(3)).until(() -> ping(target));
  }

  @Test
  void aRelayCarriesNothingToWhatIsNotAMemberOfItsCluster() {
    var network = new GrpcNetwork();
    var stranger = new GrpcNetwork();
    network.bindTo(1);
    stranger.bindTo(2);
    Address relay = listen(network).address();

    for (Address target : List.of(listen(stranger).address(), nowhere)) {
      assertThatThrownBy(() -> Tunnel.open(caller, caller.to(relay), target))
          .isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/x:1", "a b:1", "[:1", "%:1", "a:b:1", "x", "x:99999"})
  void aTargetThatIsNoAddressFailsOnlyTheCallThatNamedIt(String target) {
    Channel relay = caller.to(node().address());
    var ping = PingMessage.newBuilder().setTarget(target).build();
    var stub = RelayGrpc.newBlockingStub(relay).withDeadlineAfter(Duration.ofSeconds(10));

    // A thread that had died would have left it unanswered, and halted a real node.
    assertThatThrownBy(() -> stub.ping(ping)).hasMessageContaining("UNAVAILABLE");
    assertThat(stub.ping(PingMessage.getDefaultInstance())).isNotNull();
  }

  @Test
  void aThreadThatWorksForACallerLetsNoFailureOut() throws InterruptedException {
    var escaped = new CompletableFuture<Throwable>();
    Thread worker =
        caller.start(
            "failing",
            () -> {
              Thread.currentThread().setUncaughtExceptionHandler((it, e) -> escaped.complete(e));
              throw new IllegalStateException("as a library might, for a caller's bytes");
            });

    worker.join();

    assertThat(escaped).isNotDone();
  }

  private static ConditionFactory soon() {
    return await().atMost(Duration.ofMinutes(1)).ignoreException(StatusRuntimeException.class);
  }

  private void meet(Network.Listener node) {
    echo(node.address(), ByteString.EMPTY);
  }

  private PeerPath path(Address peer) {
    return (PeerPath) caller.to(peer);
  }

  private ByteString echo(Address to, ByteString bytes) {
    var request = FetchEditsRequest.newBuilder();
    request.getStretchBuilder().setLocator(bytes);
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(Duration.ofSeconds(30));
    return ClientCalls.blockingUnaryCall(
            caller.to(to),
            HostingGrpc.getFetchEditsMethod(),
            options.withMaxInboundMessageSize(64 << 20),
            request.build())
        .getGroups(0)
        .getContent();
  }

  private boolean ping(Address to) {
    var stub = RelayGrpc.newBlockingStub(caller.to(to)).withDeadlineAfter(Duration.ofSeconds(5));
    return stub.ping(PingMessage.getDefaultInstance()).isInitialized();
  }

  /** Its stream of appends has answers for minutes. */
  private Address nodeThatGivesNoticeAfter(Duration age) throws IOException {
    var appends =
        ServerServiceDefinition.builder(CopiesGrpc.SERVICE_NAME)
            .addMethod(
                CopiesGrpc.getAppendMethod(),
                (call, headers) -> {
                  call.sendHeaders(new Metadata());
                  for (int i = 0; i < 5_000; i++) {
                    call.sendMessage(AppendReply.getDefaultInstance());
                  }
                  return new ServerCall.Listener<>() {};
                });
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .maxConnectionAge(age.toMillis(), TimeUnit.MILLISECONDS)
            .addService(caller.service())
            .addService(appends.build())
            .build()
            .start();
    toClose.add(server::shutdownNow);
    return new Address("127.0.0.1", server.getPort());
  }

  private Network.Listener node() {
    return listen(new GrpcNetwork());
  }

  private Network.Listener listen(GrpcNetwork network) {
    var routes = new Routes();
    routes.add(
        HostingGrpc.getFetchEditsMethod(),
        request -> {
          var reply = FetchEditsReply.newBuilder();
          reply.addGroupsBuilder().setContent(request.getStretch().getLocator());
          return CompletableFuture.completedFuture(reply.build());
        });
    Network.Listener listener = network.listen(new Address("127.0.0.1", 0), routes);
    toClose.add(listener);
    toClose.add(network);
    return listener;
  }

  private ManagedChannel channel(Address socket, Address peer) {
    Address to = cut.contains(socket) ? nowhere : rejecting.contains(socket) ? NOBODY : socket;
    to = forwarded.getOrDefault(socket, to);
    var ofANode = new Metadata();
    ofANode.put(Metadata.Key.of("refloat-versions", Metadata.ASCII_STRING_MARSHALLER), "10 10");
    return Grpc.newChannelBuilderForAddress(
            to.host(), to.port(), InsecureChannelCredentials.create())
        .intercept(MetadataUtils.newAttachHeadersInterceptor(ofANode))
        .build();
  }
}
