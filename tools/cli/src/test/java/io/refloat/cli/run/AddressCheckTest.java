package io.refloat.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.ChildJvm;
import io.refloat.cli.Main;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressCheckTest {
  @TempDir Path folder;

  @Test
  void aNodeDoesNotStartWhileAnotherProcessAnswersAtTheAddressThatItAdvertises() throws Exception {
    Path log = folder.resolve("log");
    try (var network = new GrpcNetwork();
        var other =
            network.listen(
                new Address("127.0.0.1", 0), NodeVersions.addTo(new Routes(), network.version()))) {
      Process node =
          ChildJvm.start(
              log,
              Main.class,
              "run",
              "file-node",
              "--name=n",
              "--rack=r",
              "--listen=127.0.0.1:0",
              "--advertise=" + other.address(),
              "--catalog=" + other.address(),
              "--data-dir=" + folder.resolve("data"),
              "--call-ms=20000");
      try {
        assertThat(node.waitFor(Duration.ofMinutes(1))).isTrue();
        assertThat(node.exitValue()).isEqualTo(1);
        assertThat(log).content().contains("another process answers at " + other.address());
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }
}
