package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The options of the rack-loss drill, several to a run, on real processes. */
class RackLossOptionsTest {
  @TempDir Path scratch;

  @Test
  void aRackWithBothLeadersIsCutOffFromManyClientsWhileCellsExpire() throws IOException {
    JsonNode result =
        pass(
            "--with-leaders --fault cut --clients 100 --rows metrics --data-mb 1 --writes-per-s 300");

    assertThat(result.get("max_age_s").asLong()).isEqualTo(Duration.ofDays(7).toSeconds());
    assertThat(result.at("/expiring_cells/seen_to_expire").asLong()).isPositive();
    assertThat(result.get("unflushed_bytes").asLong() / result.get("unflushed_edits").asLong())
        .as("the log's bytes for a row of twenty cells")
        .isGreaterThan(300);
    assertThat(result.at("/clients_longest_waits/each_s")).hasSize(100);
    assertThat(result.get("longest_wait_s").asDouble()).isPositive();
    assertThat(result.get("timeline").findValuesAsText("event"))
        .containsSubsequence(
            "catalog_leader_elected",
            "coordinator_active",
            "log_fenced",
            "heir_has_been_asked",
            "scan_answered",
            "heir_has_answered",
            "shard_back");
    JsonNode lastHeir = result.at("/heirs/last/0");
    assertThat(lastHeir.get("answered_s")).isEqualTo(result.get("blackout_from_fault_s"));
    assertThat(lastHeir.get("shards").asInt()).isPositive();
    assertThat(lastHeir.at("/opening/reads").asInt()).isPositive();
    assertThat(result.get("timeline").findValues("last_s"))
        .contains(result.get("blackout_from_fault_s"));
  }

  @Test
  void aRackIsLostAgainWithItsShardsAndANewLog() throws IOException {
    JsonNode result = pass("--losses 2 --max-age 5s --shared-probe --writes-per-s 300");

    assertThat(result.get("max_age_s").asLong()).isEqualTo(5);
    assertThat(result.get("later_losses")).hasSize(1);
    assertThat(result.at("/later_losses/0/orphaned_shards").asInt()).isPositive();
    assertThat(result.at("/later_losses/0/unflushed_bytes").asLong())
        .isGreaterThanOrEqualTo(1 << 20);
  }

  @ParameterizedTest
  @CsvSource({
    "--losses 0, from 1 to 20 losses",
    "--max-age 1500ms, whole seconds",
    "--with-leaders --lose server, whole rack",
    "--with-leaders --kill-coordinator, cannot go with",
    "--fault cut --storage hdfs, need the file service"
  })
  void optionsThatMakeNoSenseAreRefusedBeforeAnythingStarts(String options, String complaint) {
    Invocation drill = invoke(options);

    assertThat(drill.exitCode()).isNotZero();
    assertThat(drill.err()).contains(complaint);
    assertThat(scratch).isEmptyDirectory();
  }

  private JsonNode pass(String options) throws IOException {
    Invocation drill = invoke(options);
    assertThat(drill.exitCode()).as(drill.out() + drill.err()).isZero();
    return drill.json();
  }

  private Invocation invoke(String options) {
    String command = "drill rack-loss --shape tiny --log-mb 1 --json --scratch " + scratch;
    return Invocation.inProcess((command + " " + options).split(" "));
  }
}
