package io.refloat.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.environment.RetryPatience;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Calls over a link on which a large message takes twice their usual time. */
class SlowTransferTest {
  private static final RetryPatience PATIENCE =
      new RetryPatience(Duration.ofSeconds(4), Duration.ofMinutes(5));
  private static final Duration STEP = Duration.ofMillis(20);
  private static final int BYTES_PER_STEP = 8 << 10;
  private static final int LARGE = 400 * BYTES_PER_STEP;

  private final Environment environment = Environment.system();
  private final GrpcNetwork server = new GrpcNetwork();
  private final GrpcNetwork caller = new GrpcNetwork();
  private final Network.Listener port =
      server.listen(
          new Address("127.0.0.1", 0),
          new Routes().add(DataGrpc.getScanMethod(), BufferShares.ARRIVING, this::answer));
  private final ServerSocket link = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile Duration uploadTime = Duration.ZERO;

  SlowTransferTest() throws IOException {
    environment.start("link", this::accept);
  }

  @AfterEach
  void close() throws IOException {
    caller.close();
    link.close();
    port.close();
    server.close();
  }

  @Test
  void aHandlerLearnsThatItsCallerKeepsPace() {
    var keepsPace = new CompletableFuture<BooleanSupplier>();
    var routes =
        new Routes()
            .add(
                DataGrpc.getScanMethod(),
                request -> {
                  keepsPace.complete(Callers.current()::keepsPace);
                  return answer(request);
                });
    try (var other = server.listen(new Address("127.0.0.1", 0), routes)) {
      var request = ScanRequest.newBuilder().setMaxRows(LARGE).build();

      caller.transfer(other.address(), DataGrpc.getScanMethod(), request, PATIENCE).join();

      assertThat(keepsPace.join().getAsBoolean()).isTrue();
    }
  }

  @Test
  void aLargeRequestGetsTheTimeThatItNeeds() {
    long sent = environment.nanos();
    assertThat(transfer(LARGE, 1).join().getPackedRows().size()).isEqualTo(1);
    assertThat(uploadTime).isBetween(PATIENCE.usual().dividedBy(2), environment.since(sent));

    transfer(1, 1).join();
    assertThat(uploadTime).as("of a call on a shared stream").isZero();
  }

  @Test
  void soDoALargeReplyAndASmallOneBehindIt() {
    var large = transfer(1, LARGE);

    assertThat(transfer(1, 1).join().getPackedRows().size()).isEqualTo(1);
    assertThat(large.join().getPackedRows().size()).isEqualTo(LARGE);
  }

  @Test
  void callsThatAreNeverAnsweredAreLostOnceNothingPasses() {
    var shared = transfer(1, 0);
    var alone = transfer(LargeRequestAdmission.LARGE_BYTES, 0);

    assertThatThrownBy(() -> shared.get(1, TimeUnit.MINUTES))
        .hasMessageContaining("DEADLINE_EXCEEDED");
    assertThatThrownBy(() -> alone.get(1, TimeUnit.MINUTES))
        .hasMessageContaining("DEADLINE_EXCEEDED");
  }

  /** A reply of no bytes never comes. */
  private CompletableFuture<ScanReply> transfer(int requestBytes, int replyBytes) {
    var request = ScanRequest.newBuilder().setMaxRows(replyBytes);
    request.getRangeBuilder().setStart(ByteString.copyFrom(new byte[requestBytes]));
    return caller.transfer(
        new Address("127.0.0.1", link.getLocalPort()),
        DataGrpc.getScanMethod(),
        request.build(),
        PATIENCE);
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request) {
    uploadTime = Callers.uploadTime();
    ByteString bytes = ByteString.copyFrom(new byte[request.getMaxRows()]);
    return bytes.isEmpty()
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(ScanReply.newBuilder().setPackedRows(bytes).build());
  }

  private void accept() {
    try {
      while (true) {
        Socket near = link.accept();
        var far = new Socket(InetAddress.getLoopbackAddress(), port.address().port());
        environment.start("up", () -> carry(near, far));
        environment.start("down", () -> carry(far, near));
      }
    } catch (IOException e) {
      // The test is over.
    }
  }

  private void carry(Socket from, Socket to) {
    var bytes = new byte[BYTES_PER_STEP];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
        to.getOutputStream().write(bytes, 0, count);
        environment.sleep(STEP);
      }
    } catch (IOException | InterruptedException e) {
      // The connection has ended.
    }
  }
}
