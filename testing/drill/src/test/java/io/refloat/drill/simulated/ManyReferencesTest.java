package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.BulkLoad;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** A shard opens, takes writes and is soon compacted, however many files it refers to. */
class ManyReferencesTest extends SnapshotTestCase {
  @Test
  void aShardWhoseReferencesExceedTheLargestMessageOpensAndIsCompacted() {
    run(
        it -> {
          it.cluster().simulation.links().setMtu("coordinator", 16 << 20);
          loadOneRowInEachFile(it, 2_200, "x".repeat(4_080));

          it.cluster().await("few are left", () -> it.admin().status().getMostFilesPerShard() < 64);
          it.put("t", "3");
          assertThat(it.rows("t").size()).isEqualTo(ROWS.size() + 2_201);
        });
  }

  @Test
  void manySmallFilesTakeFewMerges() {
    run(
        it -> {
          var seen = new HashSet<Object>();
          it.cluster().serverFaults =
              (call, path) -> {
                if (path.toString().contains(StorageLayout.SORTED_FILES)) {
                  seen.add(path);
                }
                return Faults.NONE.fateOf(call, path);
              };
          loadOneRowInEachFile(it, 600, "");

          it.cluster().await("few are left", () -> it.admin().status().getMostFilesPerShard() < 64);
          assertThat(seen.size()).isBetween(600, 610);
          assertThat(it.rows("t")).hasSize(ROWS.size() + 600);
        });
  }

  @Test
  void writesDoNotWaitUntilALoadIsCompacted() {
    run(
        it -> {
          try (BulkLoad load = it.cluster().client.beginBulkLoad("t")) {
            for (int i = 0; i < 100; i++) {
              load.put("2/" + i, "f", "q", "v").writeFiles();
            }
            it.run(OperationRequest.flushTable("t"));
            it.delayFiles(Duration.ofMinutes(5));
            load.commit();
          }
          it.cluster().sleep(Duration.ofSeconds(3));

          it.put("t", "3");

          assertThat(it.admin().status().getMostFilesPerShard()).isGreaterThanOrEqualTo(100);
        });
  }

  private static void loadOneRowInEachFile(Session it, int files, String suffix) {
    try (BulkLoad load = it.cluster().client.beginBulkLoad("t")) {
      for (int i = 0; i < files; i++) {
        load.put("2/" + i + suffix, "f", "q", "v").writeFiles();
      }
      load.commit();
    }
  }
}
