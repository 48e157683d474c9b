package io.refloat.localcluster;

import static io.refloat.protocol.security.AccessRole.NODE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stranger, on another address than the honest caller, begins handshakes and ends none. */
class HandshakeFloodTest {
  private static final int FLOOD = 1_500;

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void aFloodOfHandshakesWaitsAndAnotherMachinesCallerDoesNot(@TempDir Path folder)
      throws Exception {
    var authority = CertificateAuthority.create(folder, List.of(), Duration.ofDays(1));
    var tls = Optional.of(TlsCredentials.read(authority.folderOf(NODE)));
    var routes = new Routes();
    routes.add(AdminGrpc.getLocateMethod(), _ -> completedFuture(LocateReply.getDefaultInstance()));
    try (var network = new GrpcNetwork(tls, Metrics.NONE);
        var port = network.listen(new Address("127.0.0.1", 0), routes)) {
      byte[] hello = hello();
      long start = System.nanoTime();
      for (int i = 0; i < FLOOD; i++) {
        connect(port).getOutputStream().write(hello);
      }

      var request = LocateRequest.getDefaultInstance();
      network
          .call(port.address(), AdminGrpc.getLocateMethod(), request, Duration.ofMinutes(1))
          .join();

      long answered = sockets.stream().filter(HandshakeFloodTest::hasHeard).count();
      // Each is charged a millisecond at least, to a quarter of a processor and what it has saved.
      assertThat(answered)
          .isLessThan(200 + Duration.ofNanos(System.nanoTime() - start).toMillis() / 4);
    }
  }

  private Socket connect(Network.Listener port) throws IOException {
    Address to = port.address();
    sockets.add(new Socket(to.host(), to.port(), InetAddress.getByName("127.0.0.2"), 0));
    return sockets.getLast();
  }

  private static boolean hasHeard(Socket socket) {
    try {
      return socket.getInputStream().available() > 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] hello() throws IOException, NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    engine.setSSLParameters(parameters);
    var buffer = ByteBuffer.allocate(1 << 16);
    engine.wrap(ByteBuffer.allocate(0), buffer);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }
}
