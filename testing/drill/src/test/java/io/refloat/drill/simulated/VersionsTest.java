package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timestamps chosen by the client, and a family's limits, through the whole store. */
class VersionsTest {
  private static final Duration MAX_AGE = Duration.ofMinutes(10);
  private static final long MINUTE_MICROS = 60_000_000;
  private static final ByteString ROW = copyFromUtf8("r");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void versionsKeepTheirOrderAndLimitsThroughRecoveryAndSplitAndMerge(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          Knobs knobs = Knobs.draw(simulation.random());
          var store = new SimulatedStore(simulation, knobs);
          RefloatClient client = store.connect(knobs.clientTimeout());
          Family family = Family.named("f").withMaxVersions(3).withMaxAge(MAX_AGE);
          client.admin().run(OperationRequest.createTable("t", List.of(family), List.of()));
          Table table = client.table("t");
          long now = simulation.driver().wallMicros();

          put(table, now + 60 * MINUTE_MICROS, "deleted");
          table.write(RowChange.of(ROW).deleteColumn("f", ByteString.EMPTY));
          put(table, now, "replaced");
          put(table, now - 11 * MINUTE_MICROS, "too old");
          client.admin().run(OperationRequest.splitShard("t", ROW));
          put(table, now - 7 * MINUTE_MICROS, "old");
          put(table, now, "present");
          assertThat(versions(table)).containsExactly("present", "old");

          put(table, now - 8 * MINUTE_MICROS, "one too many");
          put(table, now + MINUTE_MICROS, "future");
          restartServers(store);
          assertThat(versions(table)).containsExactly("future", "present", "old");

          client.admin().run(OperationRequest.mergeShards("t", copyFromUtf8("a")));
          simulation.driver().sleep(Duration.ofMinutes(3));
          assertThat(versions(table)).containsExactly("future", "present");
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void raisingALimitBringsNothingBackAndAppliesFromThenOn(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          Knobs knobs = Knobs.draw(simulation.random());
          var store = new SimulatedStore(simulation, knobs);
          RefloatClient client = store.connect(knobs.clientTimeout());
          Family family = Family.named("f");
          client.admin().run(OperationRequest.createTable("t", List.of(family), List.of()));
          Table table = client.table("t");
          long now = simulation.driver().wallMicros();

          put(table, 5, "mistake");
          client.admin().run(OperationRequest.splitShard("t", copyFromUtf8("a")));
          put(table, 5, "corrected");
          put(table, 6, "next");
          client.admin().run(OperationRequest.splitShard("t", copyFromUtf8("b")));
          alter(client, family.withMaxVersions(3));
          put(table, 4, "backdated");
          assertThat(versions(table)).containsExactly("next", "backdated");

          put(table, now, "fresh");
          alter(client, family.withMaxVersions(3).withMaxAge(MAX_AGE));
          alter(client, family.withMaxVersions(3));
          put(table, 3, "backfilled");
          assertThat(versions(table)).containsExactly("fresh", "backfilled");
          restartServers(store);
          assertThat(versions(table)).containsExactly("fresh", "backfilled");
        });
  }

  private static void alter(RefloatClient client, Family family) {
    client.admin().run(OperationRequest.alterTable("t", List.of(family), List.of()));
  }

  private static void restartServers(SimulatedStore store) throws InterruptedException {
    store.servers.forEach(Member::kill);
    store.servers.forEach(Member::revive);
    store.simulation.driver().sleep(Duration.ofSeconds(15));
  }

  private static void put(Table table, long micros, String value) {
    table.write(RowChange.of(ROW).put("f", ByteString.EMPTY, micros, copyFromUtf8(value)));
  }

  private static List<String> versions(Table table) {
    return table.get(ROW, Cells.NEWEST.versions(10)).orElseThrow().cells().stream()
        .map(cell -> cell.value().toStringUtf8())
        .toList();
  }
}
