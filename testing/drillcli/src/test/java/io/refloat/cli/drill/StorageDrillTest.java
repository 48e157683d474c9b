package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** With a real process for each node. */
class StorageDrillTest {
  @TempDir Path scratch;

  /** Hazards 1, 15, 16, 17 and 33, as far as a new seed each time comes across them. */
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void theFileServiceKeepsItsPromisesThroughEveryKindOfHarm() throws IOException {
    Invocation drill =
        Invocation.inProcess(
            "drill", "storage", "--shape", "small", "--json", "--scratch", scratch.toString());

    assertThat(drill.exitCode()).as(drill.err() + drill.out()).isZero();
    JsonNode result = drill.json();
    assertThat(result.get("ok").asBoolean()).isTrue();
    assertThat(result.get("violations")).isEmpty();
    assertThat(drill.err()).contains("Seed " + result.get("seed"));
    assertThat(result.get("faults").asInt()).isGreaterThanOrEqualTo(5);
    assertThat(result.get("acknowledged_writes").asLong()).isPositive();
    assertThat(result.get("reread").asInt()).isPositive();
    assertThat(result.fieldNames())
        .toIterable()
        .contains("fence_p99_ms", "append_p99_ms", "longest_append_stall_ms");
    assertThat(scratch).isEmptyDirectory();
    assertThat(ChildJvm.mentioning(scratch)).isEmpty();
  }

  @Test
  void theBenchmarkMeasuresTheFileServiceBesideTheBareDisk() throws IOException {
    Invocation bench =
        Invocation.inProcess(
            "bench", "storage", "--seconds", "0.05", "--scratch", scratch.toString());

    assertThat(bench.exitCode()).as(bench.err()).isZero();
    assertThat(bench.out()).contains("bare disk", "file service", "p99 ms");
  }
}
