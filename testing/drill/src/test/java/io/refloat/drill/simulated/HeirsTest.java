package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.ShardInfo;
import io.refloat.client.Table;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Makes some calls to storage slow, and so counts how many of them a blackout waits for in a row.
 */
class HeirsTest {
  private static final Duration SLOW = ofMillis(60);

  /** For all the calls that are quick. */
  private static final Duration SLACK = ofMillis(20);

  @Test
  void requestsAreAnsweredAsSoonAsTheLogHasBeenRead() {
    for (Duration read : List.of(ofMillis(100), ofMillis(300))) {
      assertBlackout(3, Map.of(Faults.Call.READ_LOG, read), read);
    }
  }

  @Test
  void twentyShardsOpenAsQuicklyAsOneAndReadTheirFilesBesideTheirRuns() {
    // The manifest, and then the ends of the runs.
    assertBlackout(120, Map.of(Faults.Call.READ_FILE, SLOW), SLOW.multipliedBy(2));
  }

  @Test
  void heirsReadAllButTheLogWhileThatIsBeingFenced() {
    Duration fence = SLOW.multipliedBy(3);
    assertBlackout(30, Map.of(Faults.Call.READ_FILE, SLOW, Faults.Call.FENCE, fence), fence);
  }

  @Test
  void aLogThatHasItsWholeTailNeedsNoSearchForFlushNotes() {
    // Storage in memory lists the log itself before it fences it.
    assertBlackout(3, Map.of(Faults.Call.LIST, SLOW), SLOW);
  }

  @ParameterizedTest
  @CsvSource({"200, 200", "5000, 500"})
  void newsOfOrphansWaitsForTheirHeirsButNotForLong(int fenceMillis, int newsMillis) {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 3);
          SimulatedNode driver = cluster.simulation.driver();
          var request = WatchMapRequest.newBuilder().setTable("t").setWaitMillis(3_000);
          Supplier<CompletableFuture<WatchMapReply>> watch =
              () ->
                  driver
                      .network()
                      .call(
                          PlainCluster.COORDINATOR,
                          AdminGrpc.getWatchMapMethod(),
                          request.build(),
                          ofSeconds(5));
          WatchMapReply whole = watch.get().join();
          request.setKnownTableId(whole.getSchema().getId()).setKnownVersion(whole.getVersion());
          watch.get().join(); // which starts the table's feed
          CompletableFuture<WatchMapReply> news = watch.get();
          cluster.sleep(ofMillis(100));
          var slow = new Faults.Fate.Succeed(ofMillis(fenceMillis), Duration.ZERO);
          cluster.coordinatorFaults = Faults.on(Faults.Call.FENCE, "", slow);

          long killed = driver.nanos();
          cluster.kill("server-1");

          assertThat(news.join().getVersion()).isGreaterThan(whole.getVersion());
          assertThat(driver.since(killed))
              .isBetween(ofMillis(newsMillis), SLACK.plusMillis(newsMillis));
        });
  }

  /** Each shard has a file, a run, and in the log the row that is read. */
  private static void assertBlackout(int shards, Map<Faults.Call, Duration> slow, Duration least) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", shards);
          List<ShardInfo> all = cluster.client.admin().shards("t");
          putInEach(table, all, "in a file");
          cluster.client.admin().run(OperationRequest.flushTable("t"));
          putInEach(table, all, "in a run");
          cluster.sleep(ofSeconds(65));
          List<ByteString> rows = putInEach(table, all, "in the log");
          cluster.serverFaults =
              (call, _) ->
                  new Faults.Fate.Succeed(slow.getOrDefault(call, Duration.ZERO), Duration.ZERO);
          cluster.coordinatorFaults = cluster.serverFaults;

          SimulatedNode driver = cluster.simulation.driver();
          long killed = driver.nanos();
          cluster.kill("server-1");
          var reads = rows.stream().map(it -> table.getAsync(it, Cells.NEWEST)).toList();

          assertThat(reads).allMatch(it -> it.join().isPresent());
          assertThat(driver.since(killed)).isBetween(least, least.plus(SLACK));
        });
  }

  private static List<ByteString> putInEach(Table table, List<ShardInfo> shards, String suffix) {
    List<ByteString> rows =
        shards.stream()
            .map(it -> it.start().concat(ByteString.copyFromUtf8(" " + suffix)))
            .toList();
    table.writeAll(rows.stream().map(it -> RowChange.of(it).put("f", "q", "v")).toList());
    return rows;
  }
}
