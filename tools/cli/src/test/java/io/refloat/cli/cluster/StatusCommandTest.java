package io.refloat.cli.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.LocateReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  @ParameterizedTest
  @CsvSource({"8,false", "9,true"})
  void aStandbyThatLacksTheActiveVersionIsNamed(int version, boolean isTooOld) {
    var status = ClusterStatus.newBuilder().setClusterVersion(version).build();
    Routes ofActive =
        coordinator("new", 9).add(AdminGrpc.getGetStatusMethod(), _ -> completedFuture(status));
    try (var network = new GrpcNetwork();
        var active = network.listen(ANY_PORT, ofActive);
        var standby = network.listen(ANY_PORT, coordinator("old", 8))) {
      // The command waits only briefly for each node, which a cold process may miss.
      String shown =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () ->
                      Invocation.inProcess(
                          "status",
                          "--json",
                          "--cluster",
                          active.address() + "," + standby.address()),
                  it -> it.exitCode() == 0 && hasHeardAll(it))
              .out();

      assertThat(shown.contains("old is too old")).as(shown).isEqualTo(isTooOld);
      assertThat(shown).doesNotContain("new is too");
    }
  }

  private static boolean hasHeardAll(Invocation status) {
    try {
      JsonNode report = status.json();
      return report.get("shards").elements().next().isNumber()
          && report.get("nodes").findValues("version").stream().filter(JsonNode::isNumber).count()
              == 2;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Routes coordinator(String name, int newest) {
    var located = LocateReply.newBuilder().setName(name).setRack(name).build();
    return NodeVersions.addTo(new Routes(), new VersionGate(VersionRange.of(5, newest)))
        .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(located));
  }
}
