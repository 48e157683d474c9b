package io.refloat.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HttpPortTest {
  private final PrometheusMetrics metrics = new PrometheusMetrics();

  @AutoClose
  private final HttpPort port =
      new HttpPort(new Address("127.0.0.1", 0), Optional.empty(), metrics, Optional.empty());

  @Test
  void metricsAppearUnderTheNamesInTheCodeAndTheJvmsUnderOurs() throws IOException {
    metrics.counter("refloat_things_total", "Things.", "kind", "a").add(3);
    metrics.counter("refloat_others_total", "Others.", () -> 7);
    metrics.timer("refloat_wait_seconds", "Waits.").record(Duration.ofMillis(20));
    metrics.gauge("refloat_size_bytes", "A size.", () -> 5);
    System.gc();

    String page = get("/metrics");

    assertThat(page)
        .contains(
            "\nrefloat_things_total{kind=\"a\"} 3.0\n",
            "\nrefloat_others_total 7.0\n",
            "\nrefloat_wait_seconds_bucket{le=\"0.01\"} 0\n",
            "\nrefloat_wait_seconds_bucket{le=\"0.03\"} 1\n",
            "\nrefloat_size_bytes 5.0\n",
            "\nrefloat_jvm_memory_used_bytes{");
    assertThat(metrics.scrape().lines()).allMatch(line -> line.matches("(# \\w+ )?refloat_.*"));
  }

  @Test
  void aGaugeThatWasReplacedCannotRemoveItsSuccessor() {
    Metrics.Gauge old = metrics.gauge("refloat_depth", "A depth.", () -> 1);
    Metrics.Gauge next = metrics.gauge("refloat_depth", "A depth.", () -> 2);

    old.remove();
    assertThat(metrics.scrape()).contains("refloat_depth 2.0");
    next.remove();
    assertThat(metrics.scrape()).doesNotContain("refloat_depth");
    metrics.gauge("refloat_depth", "A depth.", () -> 3);
    assertThat(metrics.scrape()).contains("refloat_depth 3.0");
  }

  @Test
  void aLabelWithEndlessValuesCostsBoundedMemory() {
    for (int i = 0; i < 3 * PrometheusMetrics.MOST_METERS; i++) {
      metrics.counter("refloat_careless_total", "Careless.", "id", "" + i).increment();
    }

    assertThat(metrics.scrape().lines().filter(line -> line.startsWith("refloat_careless")))
        .hasSize(PrometheusMetrics.MOST_METERS);
  }

  @Test
  void seriesThatHaveEndedLeaveRoomForNewOnes() {
    for (int i = 0; i < 2 * PrometheusMetrics.MOST_METERS; i++) {
      metrics.gauge("refloat_passing", "Passing.", () -> 1, "id", "" + i).remove();
    }
    metrics.gauge("refloat_passing", "Passing.", () -> 1, "id", "last");

    assertThat(metrics.scrape()).contains("refloat_passing{id=\"last\"}");
  }

  @Test
  void aNodeIsAliveAtOnceButReadyOnlyWhenItsRoleSaysSo() throws IOException {
    assertThat(get("/health")).startsWith("HTTP/1.1 200");
    assertThat(get("/ready")).startsWith("HTTP/1.1 503");
    var ready = new AtomicBoolean();
    metrics.readiness(ready::get);
    assertThat(get("/ready")).startsWith("HTTP/1.1 503");
    ready.set(true);
    assertThat(get("/ready")).startsWith("HTTP/1.1 200");
  }

  @Test
  void anythingElseIsRefusedWithoutBeingRepeated() throws IOException {
    assertThat(get("/../<script>%zz")).startsWith("HTTP/1.1 404").doesNotContain("script");
    assertThat(send("POST /metrics HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 405");
    assertThat(send("not even HTTP\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  void idleConnectionsMakeRoomForANewOne() throws IOException {
    var idle = new ArrayList<Socket>();
    for (int i = 0; i <= HttpPort.MOST_CONNECTIONS; i++) {
      idle.add(connect());
    }

    assertThat(idle.getFirst().getInputStream().read()).isEqualTo(-1);
    assertThat(get("/health")).startsWith("HTTP/1.1 200");
    for (Socket socket : idle) {
      socket.close();
    }
  }

  @Test
  void aMachineThatKeepsConnectingPushesOnlyItsOwnConnectionsOut() throws IOException {
    var flood = new ArrayList<Socket>();
    try (Socket scraper = connect()) {
      for (int i = 0; i < HttpPort.MOST_CONNECTIONS; i++) {
        InetAddress elsewhere = InetAddress.getByName("127.0.0.2");
        flood.add(new Socket(port.address().host(), port.address().port(), elsewhere, 0));
      }
      flood.getLast().getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      flood.getLast().getInputStream().readAllBytes(); // all have been accepted by now

      scraper.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(scraper.getInputStream().readAllBytes(), UTF_8)).contains("alive");
    }
    for (Socket socket : flood) {
      socket.close();
    }
  }

  @Test
  void aPortThatIsTakenIsAClearError() {
    assertThatThrownBy(
            () -> new HttpPort(port.address(), Optional.empty(), metrics, Optional.empty()))
        .hasMessageContaining("cannot listen for HTTP on " + port.address());
  }

  private String get(String path) throws IOException {
    return send("GET " + path + " HTTP/1.1\r\n\r\n");
  }

  private String send(String request) throws IOException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Socket connect() throws IOException {
    return new Socket(port.address().host(), port.address().port());
  }
}
