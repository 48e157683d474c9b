package io.refloat.localcluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames that pass Netty by share their connection with those that do not, with TLS or without. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class DirectSocketTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  private final AtomicInteger handled = new AtomicInteger();
  private final Semaphore replyGate = new Semaphore(1);

  @AutoClose private final GrpcNetwork network;
  @AutoClose private final Network.Listener server;

  @AutoClose
  private final ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  DirectSocketTest(boolean tls, @TempDir Path folder) throws IOException {
    Path own =
        CertificateAuthority.create(folder, List.of(), Duration.ofDays(1))
            .folderOf(AccessRole.NODE);
    network =
        new GrpcNetwork(
            tls ? Optional.of(TlsCredentials.read(own)) : Optional.empty(), Metrics.NONE);
    server =
        network.listen(
            new Address("127.0.0.1", 0), new Routes().add(DataGrpc.getScanMethod(), this::answer));
    start(this::accept);
  }

  @Test
  void framesThatAreCutAnywhereAndMixedWithLargeMessagesArriveWhole() {
    var random = new Random(1);
    for (int round = 0; round < 150; round++) {
      var requests = new ArrayList<ScanRequest>();
      for (int i = random.nextInt(4); i >= 0; i--) {
        requests.add(
            ScanRequest.newBuilder()
                .setShardId(random.nextInt(2))
                .setTimeoutMillis(random.nextInt())
                .setMaxRows(random.nextInt(1 << random.nextInt(18)))
                .setFamilySet(random.nextLong())
                .build());
      }
      assertAnswered(requests, requests.stream().map(this::send).toList());
    }
  }

  /**
   * Each is asked once the last is answered, so each answer is written at the socket if it can be.
   */
  @Test
  void answersKeepTheirOrderWhenTheSocketHasRoomForOnlyAPartOfOne() throws InterruptedException {
    send(ScanRequest.getDefaultInstance()).join();
    send(ScanRequest.getDefaultInstance()).join();
    replyGate.acquire();
    var requests = new ArrayList<ScanRequest>();
    var replies = new ArrayList<CompletableFuture<ScanReply>>();
    for (int i = 0; i < 600; i++) {
      requests.add(ScanRequest.newBuilder().setMaxRows(15_001).setTimeoutMillis(i).build());
      replies.add(send(requests.get(i)));
      LockSupport.parkNanos(200_000);
    }
    Awaitility.await().atMost(LONG).until(() -> handled.get() > 20);
    replyGate.release();

    assertAnswered(requests, replies);
  }

  private static void assertAnswered(
      List<ScanRequest> requests, List<CompletableFuture<ScanReply>> replies) {
    for (int i = 0; i < requests.size(); i++) {
      assertThat(replies.get(i).join().equals(replyTo(requests.get(i)))).isTrue();
    }
  }

  private CompletableFuture<ScanReply> send(ScanRequest request) {
    var to = new Address("127.0.0.1", proxy.getLocalPort());
    return network.call(to, DataGrpc.getScanMethod(), request, LONG);
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request) {
    handled.incrementAndGet();
    ScanReply reply = replyTo(request);
    return request.getShardId() == 0 ? completedFuture(reply) : supplyAsync(() -> reply);
  }

  private static ScanReply replyTo(ScanRequest request) {
    var bytes = new byte[request.getMaxRows()];
    new Random(request.getTimeoutMillis() + request.getFamilySet()).nextBytes(bytes);
    return ScanReply.newBuilder().setResumeAt(ByteString.copyFrom(bytes)).build();
  }

  private void accept() throws IOException {
    while (true) {
      Socket caller = proxy.accept();
      var port = new Socket(server.address().host(), server.address().port());
      start(() -> passInPieces(caller, port, new Semaphore(1)));
      start(() -> passInPieces(port, caller, replyGate));
    }
  }

  private static void passInPieces(Socket from, Socket to, Semaphore gate) throws IOException {
    var random = new Random(2);
    var bytes = new byte[1 << 17];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      while (true) {
        int count =
            from.getInputStream().read(bytes, 0, 1 + random.nextInt(1 << random.nextInt(18)));
        if (count < 0) {
          return;
        }
        gate.acquireUninterruptibly();
        gate.release();
        to.getOutputStream().write(bytes, 0, count);
        LockSupport.parkNanos(50_000);
      }
    }
  }

  private interface SocketWork {
    void run() throws IOException;
  }

  private static void start(SocketWork work) {
    var thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException e) {
                // The test is over.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
