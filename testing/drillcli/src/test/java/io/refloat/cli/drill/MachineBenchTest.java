package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import io.refloat.drill.bench.LinkPeer;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineBenchTest {
  @Test
  void itMeasuresProcessorsDiskAndLinkAndLeavesNoFile(@TempDir Path folder) throws IOException {
    try (var peer = new LinkPeer(new Address("127.0.0.1", 0))) {
      String command =
          "bench machine --json --each 20ms --peer 127.0.0.1 --port %d --dir %s"
              .formatted(peer.port(), folder);

      Invocation bench = Invocation.inProcess(command.split(" ", -1));

      assertThat(bench.exitCode()).as(bench.err()).isZero();
      JsonNode figures = bench.json();
      assertThat(figures.at("/processors/cores").asInt()).isPositive();
      assertThat(figures.at("/disk/sync_p99_ms").isNumber()).isTrue();
      assertThat(figures.at("/link/round_trip_p99_ms").asDouble()).isPositive();
      assertThat(folder).isEmptyDirectory();
    }
  }
}
