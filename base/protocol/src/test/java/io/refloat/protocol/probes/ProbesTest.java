package io.refloat.protocol.probes;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProbesTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  @Test
  void aDoubledEchoCountsOnce() throws IOException {
    try (var network = new GrpcNetwork();
        Network.Listener node = network.listen(ANY_PORT, new Routes());
        var peer = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      peer.connect(InetAddress.getLoopbackAddress(), node.address().port());
      peer.setSoTimeout(60_000);
      var heard = new CopyOnWriteArrayList<String>();
      for (String name : List.of("first", "second")) {
        network.probe(new Address("127.0.0.1", peer.getLocalPort()), () -> heard.add(name));
        var echo = new DatagramPacket(new byte[100], 100);
        peer.receive(echo);
        echo.getData()[2] = 'E';
        peer.send(echo);
        peer.send(echo);
      }

      await().until(() -> heard.contains("second"));
      assertThat(heard).containsExactly("first", "second");
    }
  }

  @Test
  void nodesThatListenEchoEachOthersProbes() {
    try (var one = new GrpcNetwork();
        var other = new GrpcNetwork();
        Network.Listener source = one.listen(ANY_PORT, new Routes());
        Network.Listener target = other.listen(ANY_PORT, new Routes())) {
      var echoed = new AtomicBoolean();
      one.probe(target.address(), () -> other.probe(source.address(), () -> echoed.set(true)));
      await().untilTrue(echoed);
    }
  }

  @Test
  void onlyAProbeIsAnsweredAndByNoMoreBytes() throws IOException {
    try (var network = new GrpcNetwork();
        Network.Listener node = network.listen(ANY_PORT, new Routes());
        var stranger = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      stranger.connect(InetAddress.getLoopbackAddress(), node.address().port());
      stranger.setSoTimeout(60_000);
      String filler = "x".repeat(16);
      for (String text :
          List.of("", "RFP1", "RFE1" + filler, "RFP1" + filler + "x", "RFP1a token,a number")) {
        stranger.send(new DatagramPacket(text.getBytes(US_ASCII), text.length()));
      }

      var first = new DatagramPacket(new byte[100], 100);
      stranger.receive(first);
      assertThat(new String(first.getData(), 0, first.getLength(), US_ASCII))
          .isEqualTo("RFE1a token,a number");
    }
  }

  @Test
  void aReportThatWasOvertakenIsIgnoredAndTheLatestExpires() {
    var feed = new SilenceFeed();
    Timeouts timeouts = Timeouts.DEFAULT.withSilence(Duration.ofSeconds(1));
    var reports = new SilenceReports(feed, Environment.system(), timeouts);
    var silent =
        new SilentNodes(Set.of("a:1", "b:1"), Set.of("a:1"), Set.of("a", "b"), Set.of("a"));
    var seen = new CopyOnWriteArrayList<SilentNodes>();
    feed.subscribe(seen::add);

    reports.accept(SilenceReports.encode(silent, 2, 1));
    var older = new SilentNodes(Set.of("c:1"), Set.of(), Set.of(), Set.of());
    reports.accept(SilenceReports.encode(older, 1, 9));

    await().until(() -> feed.current().equals(SilentNodes.NONE) && seen.size() > 1);
    assertThat(seen).containsExactly(silent, SilentNodes.NONE);
  }
}
