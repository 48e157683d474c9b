package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;

/**
 * Scripts on a {@link PlainCluster} whose table "t" has two shards, and rows that are not flushed.
 */
abstract class SnapshotTestCase {
  static final List<String> ROWS = List.of("1", "4", "7", "9", "c");

  /** The cluster, as the scripts speak to it. */
  record Session(PlainCluster cluster, Admin admin) {
    long run(OperationRequest request) {
      return admin.run(request).getId();
    }

    /** Returns the name of the snapshot by which it can be undone. */
    String runUndoably(OperationRequest request) {
      return admin.undoOf(run(request)).orElseThrow().getName();
    }

    void assertRefused(OperationRequest request, Code code, String words) {
      assertThatThrownBy(() -> run(request))
          .hasMessageContaining(words)
          .isInstanceOfSatisfying(
              RefloatException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    Table table(String name) {
      return cluster.client.table(name);
    }

    void put(String table, String row) {
      table(table).write(RowChange.of(row).put("f", "q", "v"));
    }

    List<String> rows(String table) {
      return table(table).scan(Scan.all()).stream().map(row -> row.key().toStringUtf8()).toList();
    }

    /** From now on, servers take this long to commit each sorted file. */
    void delayFiles(Duration delay) {
      var slow = new Faults.Fate.Succeed(delay, Duration.ZERO);
      cluster.serverFaults = Faults.on(Faults.Call.COMMIT_FILE, StorageLayout.SORTED_FILES, slow);
    }

    List<StoragePath> files() {
      return cluster.storage.list(StorageLayout.SORTED_FILES, "", 1_000);
    }
  }

  interface Script {
    void run(Session session) throws Exception;
  }

  static void run(Script script) {
    PlainCluster.run(
        cluster -> {
          var session = new Session(cluster, cluster.client.admin());
          cluster.create("t", 2);
          ROWS.forEach(row -> session.put("t", row));
          script.run(session);
          assertThat(session.admin().check().getViolationsList()).isEmpty();
        });
  }
}
