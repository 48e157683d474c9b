package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import io.refloat.cli.Main;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Ports;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.ThrowawayCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two members in processes of their own know a cluster by address. This test plays the outside. */
class OutsideFaultTest {
  private static final String RACK = "rack-4";

  @TempDir Path scratch;

  private final List<Process> members = new ArrayList<>();

  @AfterEach
  void endMembers() {
    members.forEach(Process::destroyForcibly);
  }

  @Test
  void membersMeasureTheLossOfARackTogetherAndCheckEveryWrite() throws Exception {
    try (var throwaway = new ThrowawayCluster(scratch, Shape.TINY.cluster())) {
      throwaway.keepLogs();
      LocalCluster cluster = throwaway.cluster();
      cluster.tune(
          Tuning.DEFAULTS.withArguments(it -> it.role() == Role.SERVER, "--flush-shard-mb=64"));
      cluster.up(_ -> {});
      List<Node> rack = cluster.layout().inRack(RACK);
      startMembers(cluster);

      awaitLine("READY");
      cluster.pause(rack);
      awaitLine("RETURN");
      cluster.restart(rack);

      for (int member = 0; member < members.size(); member++) {
        assertThat(members.get(member).waitFor()).as(printedBy(member)).isZero();
      }
      JsonNode result = resultOf(0);
      assertThat(resultOf(1)).isEqualTo(result);
      assertThat(result.get("orphaned_shards").asInt()).isPositive();
      assertThat(result.get("unflushed_bytes").asLong()).isGreaterThanOrEqualTo(4 << 20);
      assertThat(result.get("blackout_from_detection_s").asDouble()).isPositive();
      assertThat(result.at("/phases/detect_s").asDouble()).isPositive();
      assertThat(result.at("/setup/members").asInt()).isEqualTo(2);
      assertThat(printedBy(0))
          .containsSubsequence(
              "BLACKOUT", "TIMES", "RETURN", "LOSS", "| **blackout** | ", "FIGURES", "scanning");
      assertThat(result.get("as_planned").asBoolean()).isTrue();
    }
  }

  @Test
  void aFaultFromOutsideNeedsAddressesAndARack() {
    Invocation drill = Invocation.inProcess("drill", "rack-loss", "--fault", "outside");
    assertThat(drill.exitCode()).isNotZero();
    assertThat(drill.err()).contains("--cluster", "--lose-rack");
  }

  @Test
  void aDrillDoesNotBeginOnAnotherClusterThanItsAddressNames() throws Exception {
    try (var throwaway = new ThrowawayCluster(scratch, new ClusterShape(3, 1, 3, 1))) {
      throwaway.cluster().up(_ -> {});
      String other = "--cluster=5@" + throwaway.cluster().layout().coordinators().getFirst();

      var drill =
          Invocation.inProcess(
              "drill", "witness", other, "--for=1s", "--shards=2", "--scratch=" + scratch);

      assertThat(drill.err()).contains("not to cluster 5").doesNotContain("Seed");
    }
  }

  private void startMembers(LocalCluster cluster) throws IOException {
    String command =
        "drill rack-loss --shape tiny --log-mb 4 --fault outside --seed 7 --json --lose-rack %s"
                .formatted(RACK)
            + " --cluster %s --catalog %s --members %s --scratch %s --member "
                .formatted(
                    joined(cluster.layout().coordinators()),
                    joined(cluster.layout().catalog()),
                    joined(List.of(freeAddress(), freeAddress())),
                    scratch);
    for (int member = 0; member < 2; member++) {
      members.add(ChildJvm.start(logOf(member), Main.class, (command + member).split(" ")));
    }
  }

  private Address freeAddress() {
    return new Address("127.0.0.1", Ports.ofThisMachine().claim(scratch));
  }

  private static String joined(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** Every wait of the drill's is bounded, so it prints the word or ends. */
  private void awaitLine(String word) throws IOException, InterruptedException {
    while (!printedBy(0).contains(word)) {
      assertThat(members.getFirst().isAlive()).as(printedBy(0)).isTrue();
      Thread.sleep(20);
    }
  }

  /** All but what a member says of its own process, in which two may differ. */
  private JsonNode resultOf(int member) throws IOException {
    String printed = printedBy(member);
    var result =
        (ObjectNode) new ObjectMapper().readTree(printed.substring(printed.indexOf("\n{\n")));
    assertThat(result.remove("own_clock").has("steady")).isTrue();
    return result;
  }

  private String printedBy(int member) throws IOException {
    return Files.readString(logOf(member));
  }

  private Path logOf(int member) {
    return scratch.resolve("member-" + member + ".log");
  }
}
