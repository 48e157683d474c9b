package io.refloat.protocol.lanes;

import static io.refloat.protocol.security.AccessRole.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.refloat.environment.Metrics;
import io.refloat.environment.VersionRange;
import io.refloat.localcluster.CertificateAuthority;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.ConfirmReply;
import io.refloat.protocol.files.ConfirmRequest;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.greeting.LaneGreeting;
import io.refloat.protocol.paths.SideTraffic;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.TlsCredentials;
import io.refloat.protocol.security.TlsFiles;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whom a port gives a lane, and how one ends. It is in this module for the certificates. */
class LanesTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final MethodDescriptor<ConfirmRequest, ConfirmReply> CONFIRM =
      CopiesGrpc.getConfirmMethod();
  private static final ConfirmRequest GOOD = ConfirmRequest.getDefaultInstance();
  private static final ConfirmRequest BAD = ConfirmRequest.newBuilder().setToken(1).build();
  private static final ConfirmRequest HELD = ConfirmRequest.newBuilder().setToken(2).build();
  private static final LaneGreeting OURS =
      LaneGreeting.newBuilder()
          .setMethod(CONFIRM.getFullMethodName())
          .setCluster(7)
          .setVersions(
              VersionRange.OF_THIS_BUILD.oldest() + " " + VersionRange.OF_THIS_BUILD.newest())
          .build();

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
  private final CompletableFuture<Boolean> held = new CompletableFuture<>();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final List<AutoCloseable> opened = new ArrayList<>();
  @TempDir private Path folder;
  private CertificateAuthority authority;

  @BeforeEach
  void makeAuthority() throws IOException {
    authority = CertificateAuthority.create(folder.resolve("ours"), List.of(), DAY);
  }

  @AfterEach
  void close() throws Exception {
    released.complete(true);
    for (AutoCloseable it : opened) {
      it.close();
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @ParameterizedTest
  @EnumSource
  void onlyANodeGetsALane(AccessRole role) {
    Address port = listen(tlsOf(authority.folderOf(NODE)));

    assertThat(connect(port, tlsOf(authority.folderOf(role)), OURS).stands())
        .isEqualTo(role == NODE);
  }

  @Test
  void aLaneNeedsTlsOfTheSameAuthorityAtBothEnds() throws IOException {
    var other = CertificateAuthority.create(folder.resolve("theirs"), List.of(), DAY);
    // The impostor would accept our caller, so only the caller's own check can end this.
    Files.writeString(
        other.folderOf(NODE).resolve(TlsFiles.AUTHORITIES),
        Files.readString(authority.folderOf(NODE).resolve(TlsFiles.AUTHORITIES)));
    Optional<TlsCredentials> ours = tlsOf(authority.folderOf(NODE));
    Optional<TlsCredentials> theirs = tlsOf(other.folderOf(NODE));

    assertThat(connect(listen(theirs), ours, OURS).stands()).isFalse();
    assertThat(connect(listen(ours), theirs, OURS).stands()).isFalse();
    assertThat(connect(listen(ours), Optional.empty(), OURS).stands()).isFalse();
  }

  @Test
  void aRevokedNodeLosesItsLaneAndGetsNoOther() throws IOException {
    var stolen = tlsOf(authority.issue(new CertificateHolder("stolen", NODE), List.of(), DAY));
    Optional<TlsCredentials> own = tlsOf(authority.folderOf(NODE));
    Address port = listen(own);
    LaneCall<ConfirmRequest, ConfirmReply> lane = connect(port, stolen, OURS);
    assertThat(lane.stands()).isTrue();

    Files.writeString(authority.folderOf(NODE).resolve(TlsFiles.REVOKED), "stolen\n");
    own.orElseThrow().renew();

    assertThat(lane.closed()).succeedsWithin(PATIENCE);
    assertThat(connect(port, stolen, OURS).stands()).isFalse();
  }

  @Test
  void anotherClusterAnotherVersionAndAnotherMethodGetNone() {
    Address port = listen(Optional.empty());

    assertThat(connect(port, Optional.empty(), OURS).stands()).isTrue();
    for (LaneGreeting.Builder wrong :
        List.of(
            OURS.toBuilder().setCluster(8),
            OURS.toBuilder().setVersions("900 901"),
            OURS.toBuilder().setMethod(CopiesGrpc.getRevokeMethod().getFullMethodName()))) {
      assertThat(connect(port, Optional.empty(), wrong.build()).stands()).as("%s", wrong).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"M, -1", "M, 1000000", "L, 0", "X, 0"})
  void aFrameThatMakesNoSenseEndsTheConnection(char kind, int length) throws IOException {
    Address port = listen(Optional.empty());
    try (var socket = new Socket(port.host(), port.port())) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      var out = new DataOutputStream(socket.getOutputStream());
      out.write('L');
      out.writeInt(OURS.getSerializedSize());
      OURS.writeTo(out);
      assertThat(socket.getInputStream().readNBytes(5)).containsExactly('L', 0, 0, 0, 0);

      out.write(kind);
      out.writeInt(length);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aRefusalIsNeverTakenForTheAnswerToAnotherQuestion() {
    Optional<TlsCredentials> tls = tlsOf(authority.folderOf(NODE));
    var lane = new QuestionLane<>(connect(listen(tls), tls, OURS), home(), PATIENCE);

    List<CompletableFuture<ConfirmReply>> answers =
        List.of(HELD, BAD, GOOD).stream().map(it -> ask(lane, it, PATIENCE)).toList();
    released.complete(true);

    assertThat(answers.get(0)).succeedsWithin(PATIENCE);
    assertThatThrownBy(answers.get(1)::join).hasMessageContaining("INVALID_ARGUMENT: bad token");
    assertThatThrownBy(answers.get(2)::join).hasMessageContaining("UNAVAILABLE");
  }

  @Test
  void aQuestionThatIsOverdueEndsItsLane() {
    Duration brief = Duration.ofMillis(50);
    LaneCall<ConfirmRequest, ConfirmReply> call =
        connect(listen(Optional.empty()), Optional.empty(), OURS);

    var answer = ask(new QuestionLane<>(call, home(), brief), HELD, brief);

    assertThatThrownBy(answer::join).hasMessageContaining("DEADLINE_EXCEEDED");
    assertThat(call.stands()).isFalse();
  }

  @Test
  void aClosedPortAnswersNoFurtherQuestion() throws Exception {
    Address port = listen(Optional.empty());
    var lane = new QuestionLane<>(connect(port, Optional.empty(), OURS), home(), PATIENCE);
    List<CompletableFuture<ConfirmReply>> answers =
        home().submit(() -> List.of(ask(lane, HELD, PATIENCE), ask(lane, GOOD, PATIENCE))).get();
    assertThat(held).succeedsWithin(PATIENCE);

    opened.getFirst().close();
    released.complete(true);

    assertThatThrownBy(answers.getLast()::join).hasMessageContaining("UNAVAILABLE");
  }

  private static CompletableFuture<ConfirmReply> ask(
      QuestionLane<ConfirmRequest, ConfirmReply> lane, ConfirmRequest request, Duration timeout) {
    return Objects.requireNonNull(lane.ask(request, timeout));
  }

  private EventLoop home() {
    return (EventLoop) loops.iterator().next();
  }

  private static Optional<TlsCredentials> tlsOf(Path credentials) {
    return Optional.of(TlsCredentials.read(credentials));
  }

  private Address listen(Optional<TlsCredentials> tls) {
    var network = new GrpcNetwork(tls, Metrics.NONE);
    network.bindTo(OURS.getCluster());
    Network.Listener port =
        network.listen(new Address("127.0.0.1", 0), new Routes().add(CONFIRM, this::confirm));
    opened.addAll(List.of(port, network));
    return port.address();
  }

  private CompletableFuture<ConfirmReply> confirm(ConfirmRequest request) {
    if (request.equals(BAD)) {
      throw new IllegalArgumentException("bad token");
    } else if (request.equals(HELD)) {
      held.complete(true);
      released.join();
    }
    return CompletableFuture.completedFuture(ConfirmReply.getDefaultInstance());
  }

  /** Returns once it stands or has been closed. */
  private LaneCall<ConfirmRequest, ConfirmReply> connect(
      Address port, Optional<TlsCredentials> tls, LaneGreeting greeting) {
    var lane = new LaneCall<>(CONFIRM, greeting, home(), new SideTraffic());
    new LaneConnector(tls, () -> loops, () -> NioSocketChannel.class).connect(port, lane);
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(2))
        .until(() -> lane.stands() || lane.closed().isDone());
    return lane;
  }
}
