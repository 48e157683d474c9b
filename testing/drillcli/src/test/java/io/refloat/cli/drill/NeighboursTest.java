package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeighboursTest {
  @TempDir Path scratch;

  @Test
  void aBackfillInAnotherTableIsCheckedWithTheLiveLoad() throws IOException {
    String command =
        "drill neighbours --only backfill/other-table --warm-up 2s --hold 2s"
            + " --writes-per-s 300 --clients 3 --json --scratch ";
    Invocation drill = Invocation.inProcess((command + scratch).split(" "));

    assertThat(drill.exitCode()).as(drill.out() + drill.err()).isZero();
    assertThat(drill.json().get("acknowledged_writes").asLong()).isPositive();
    JsonNode cases = drill.json().get("cases");
    assertThat(cases.findValuesAsText("job")).containsExactly("backfill/other-table");
    JsonNode row = cases.get(0);
    assertThat(row.get("brownout_watched_s").asInt()).isPositive();
    assertThat(row.get("brownout_s").asInt()).isBetween(0, row.get("brownout_watched_s").asInt());
    assertThat(row.get("others_p99_ratio").isNumber()).isTrue();
    // So short a job may end before it is named. The first look comes after a quarter of a second.
    JsonNode named = row.get("named_after_s");
    assertThat(named.isNull() || named.asDouble() > 0).as(named.toString()).isTrue();
  }
}
