package io.refloat.drill.simulated.files;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.Table;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Increments and reads sixteen rows of a table with a limit on age, and notes the longest waits.
 */
final class LiveLoad {
  private static final String TABLE = "live";

  private final RackedCluster cluster;
  private final List<Thread> callers = new ArrayList<>();
  private final Map<String, Long> longestByRack = new TreeMap<>();
  private boolean stopped;

  /** Returns once it has run for a second. */
  LiveLoad(RackedCluster cluster) throws InterruptedException {
    this.cluster = cluster;
    var families = List.of(Family.named("f").withMaxAge(Duration.ofDays(7)));
    cluster
        .client
        .admin()
        .run(OperationRequest.createTable(TABLE, families, OperationRequest.evenHexSplits(16)));
    var shards = cluster.client.admin().shards(TABLE);
    for (int digit = 0; digit < 16; digit++) {
      String row = Integer.toHexString(digit) + "8";
      String server = Objects.requireNonNull(shards.get(digit).server()).getName();
      String rack = cluster.machine(server).getFirst().rack;
      Table table = cluster.client.table(TABLE);
      start(rack, () -> table.increment(ByteString.copyFromUtf8(row), "f", ByteString.EMPTY, 1));
      start(rack, () -> table.get(row));
    }
    cluster.sleep(1_000);
    longestByRack.clear();
  }

  /** The longest wait in milliseconds, for each rack that had shards at the start. */
  Map<String, Long> stop() throws InterruptedException {
    stopped = true;
    for (Thread caller : callers) {
      caller.join();
    }
    return longestByRack;
  }

  private void start(String rack, Runnable request) {
    callers.add(cluster.simulation.driver().start("load", () -> repeat(rack, request)));
  }

  private void repeat(String rack, Runnable request) {
    SimulatedNode driver = cluster.simulation.driver();
    try {
      while (!stopped) {
        long start = driver.nanos();
        request.run();
        longestByRack.merge(rack, driver.since(start).toMillis(), Math::max);
        cluster.sleep(driver.random().nextInt(20, 60));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
