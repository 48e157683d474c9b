package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The brief's three failures in small form, on real processes and a new seed each time. */
class StoreDrillsTest {
  @TempDir Path scratch;

  @Test
  void aSilentRackComesBackThoughTheCoordinatorIsKilledInMidRecovery() throws IOException {
    JsonNode result = pass("demo");
    assertThat(result.get("orphaned_shards").asInt()).isPositive();
    assertThat(result.get("unsplit_bytes").asLong()).isPositive();
  }

  @Test
  void aRackThatHeldTheCoordinatorComesBack() throws IOException {
    JsonNode result = pass("drill rack-loss --shape tiny --with-coordinator");
    assertThat(result.get("lost_nodes").asText()).contains("coordinator", "catalog", "file-node");
    assertThat(result.get("cpu_micros_per_write").fieldNames())
        .toIterable()
        .containsExactly("clients", "servers", "file_nodes", "control");
    assertThat(result.get("cpu_micros_per_write")).allMatch(micros -> micros.asDouble() > 0);
    assertThat(result.get("brownout_watched_s").asInt()).isPositive();
    assertThat(result.get("refused_requests").isIntegralNumber()).isTrue();
    assertThat(result.get("brownout_s").asInt())
        .as("the blackout is a part of the brownout")
        .isBetween(1, result.get("brownout_watched_s").asInt());
  }

  @Test
  void aKilledServerComesBackThoughOneShardHeldMostOfItsLog() throws IOException {
    JsonNode result =
        pass("drill rack-loss --shape tiny --lose server --fault kill --hot-shard-percent 80");
    assertThat(result.get("lost_nodes").asText()).isEqualTo("server-4");
    assertThat(result.at("/hot_shards/percent_of_log").asInt()).isEqualTo(80);
    assertThat(result.at("/first_reads/count").asInt()).isPositive();
  }

  @Test
  void aClusterThatLostAllPowerServesAgainWithEveryWrite() throws IOException {
    JsonNode result =
        pass("drill power-loss --shape tiny --losses 1 --outage 1s --log-mb 2 --calm 1s");
    assertThat(result.at("/returns/0/serving_s").asDouble()).isPositive();
  }

  @Test
  void everyMoveSplitAndMergeIsTimed() throws IOException {
    JsonNode result = pass("drill pauses --shape tiny --each 3 --warm-up 1s");
    assertThat(result.findValuesAsText("count")).containsExactly("3", "3", "3", "3");
  }

  @Test
  void aServerThatWakesWhileItsLogIsBeingSplitDoesNoHarm() throws IOException {
    assertThat(pass("drill zombie --pause 0s").get("requests_to_zombie").asInt()).isPositive();
  }

  @Test
  void aStuckLockStarvesNeitherOtherTablesNorRecovery() throws IOException {
    assertThat(pass("drill stuck-lock --shape tiny --queued 300").get("queued").asInt())
        .isEqualTo(300);
  }

  @Test
  void aCoordinatorThatIsRestartedOrReplacedRemembersEverything() throws IOException {
    JsonNode result = pass("drill coordinator-restart --shape tiny --entries 20000");

    assertThat(result.get("entries_read").asLong()).isGreaterThanOrEqualTo(20_000);
  }

  @Test
  void aSmallFleetLosesARackItsCoordinatorAndThenEveryServer() throws IOException {
    JsonNode result =
        pass(
            "drill fleet --servers 30 --shards 3000 --followers 20 --operate 2s --log-snapshots 0"
                + " --files-per-shard 4 --with-leaders --rest 1s --repair 1s --snapshots 2"
                + " --jvm-option=-Xms256m --jvm-option=-Xmx256m");

    assertThat(result.get("servers_hold_data").asBoolean(true)).isFalse();
    assertThat(result.get("orphaned_shards").asInt()).isEqualTo(200);
    assertThat(result.get("reassign_s").asDouble()).isPositive();
    assertThat(result.get("files").asInt()).isEqualTo(12_000);
    assertThat(result.get("losses")).hasSize(2);
    assertThat(result.at("/repair/known_copies").asDouble())
        .isGreaterThan(0.9 * result.at("/repair/copies").asDouble());
    assertThat(result.get("longest_snapshot_s").asDouble()).isPositive();
  }

  @Test
  void steadyLoadIsAllAccountedFor() throws IOException {
    JsonNode result = pass("drill steady --shape tiny --measure 1s");
    assertThat(result.get("writes_per_s").asLong()).isPositive();
    assertThat(result.has("cpu_micros_per_write")).isTrue();
  }

  @Test
  void aServerThatIsCutOffAndADiskThatHangsCostOnlySeconds() throws IOException {
    JsonNode result = pass("drill failover --only server/cut-off,file-node/stalled-disk --hold 4s");
    assertThat(result.get("cases")).hasSize(2);
    assertThat(result.at("/cases/0/evictions/0").asText()).contains("silent");
  }

  @Test
  void aMinuteOfChaosBreaksNoPromise() throws IOException {
    JsonNode result = pass("drill chaos --minutes 1 --eager-balancer");
    assertThat(result.get("faults").asInt()).isPositive();
    assertThat(result.get("operations").asInt()).isPositive();
  }

  @Test
  void aRoundOfEveryAttackEndsNoProcess() throws IOException {
    assertThat(pass("drill hostile --each 0s --attackers 12").get("attacks")).isNotEmpty();
  }

  private JsonNode pass(String command) throws IOException {
    Invocation drill = Invocation.inProcess((command + " --json --scratch " + scratch).split(" "));
    assertThat(drill.exitCode()).as(drill.out() + drill.err()).isZero();
    assertThat(drill.json().get("acknowledged_writes").asLong()).isPositive();
    assertThat(ChildJvm.mentioning(scratch)).isEmpty();
    return drill.json();
  }
}
