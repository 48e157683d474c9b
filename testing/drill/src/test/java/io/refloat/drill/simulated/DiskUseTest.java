package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.StorageLayout;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What logs and the files of rounds take beside the edits that they are kept for. */
class DiskUseTest {
  private static final int LOG_BYTES = 16 << 20;

  /** A server's log lasts for 128 rounds, where one of 2 GB lasts for up to 256. */
  private static final Knobs SCALED_DOWN =
      new Knobs(
          1,
          1,
          50,
          1,
          true,
          new FlushThresholds(64 << 20, LOG_BYTES, LOG_BYTES, Duration.ofHours(1)),
          250_000,
          Duration.ofMillis(1),
          Duration.ofSeconds(70),
          Duration.ZERO,
          Duration.ZERO,
          new CheckpointPolicy(1, Duration.ofSeconds(1)),
          16 << 20,
          Timeouts.DEFAULT);

  private static final int ROUNDS_PER_LOG = 128;
  private static final int ROW_BYTES = 4_000;
  private static final int ROWS_PER_ROUND = LOG_BYTES / ROUNDS_PER_LOG / ROW_BYTES;

  @Test
  void logsAndRunsTakeLittleMoreThanTwiceWhatIsUnflushedAndGoWithAFlush() {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedStore(simulation, SCALED_DOWN);
          RefloatClient client = store.connect(SCALED_DOWN.clientTimeout());
          client
              .admin()
              .run(
                  OperationRequest.createTable(
                      "t",
                      List.of(Family.named("f")),
                      OperationRequest.evenHexSplits(SCALED_DOWN.shards())));
          var random = new SplittableRandom(1);
          long unflushed = 0;
          long kept = 0;
          for (int round = 0; round < 3 * ROUNDS_PER_LOG; round++) {
            client
                .table("t")
                .writeAll(Stream.generate(() -> row(random)).limit(ROWS_PER_ROUND).toList());
            simulation.driver().sleep(Duration.ofSeconds(1));
            if (round >= ROUNDS_PER_LOG) {
              unflushed += client.admin().status().getUnflushedBytes();
              kept += bytesBesideSortedFiles(store);
            }
          }
          assertThat((double) kept / unflushed).isLessThan(2.2);

          client.admin().run(OperationRequest.flushTable("t"));
          simulation.driver().sleep(Duration.ofSeconds(5));
          assertThat(bytesBesideSortedFiles(store)).isLessThan(LOG_BYTES / 20);
        });
  }

  private static long bytesBesideSortedFiles(SimulatedStore store) {
    return store.storage.usedBytes()
        - SimulatedStore.bytesIn(store.storage, StorageLayout.SORTED_FILES);
  }

  /** Low keys are far busier than high ones. */
  private static RowChange row(SplittableRandom random) {
    var value = new byte[ROW_BYTES];
    random.nextBytes(value);
    String key = "%08x".formatted((long) (Math.pow(random.nextDouble(), 2) * (1L << 32)));
    return RowChange.of(key).put("f", ByteString.copyFromUtf8("q"), ByteString.copyFrom(value));
  }
}
