package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One table fills the storage. Everything but new data must go on working. */
class FullStorageTest {
  private static final long CAPACITY = 32 << 20;
  private static final int VALUE_BYTES = 100_000;

  private final Random random = new Random(1);
  private long written;

  @Test
  void writesAreRefusedEarlyAndResumeOnceTheTableIsDropped() {
    PlainCluster.run(
        cluster -> {
          Table precious = fill(cluster);

          assertThat(cluster.status().getStorageFull()).isTrue();
          assertThat(cluster.storage.usedBytes()).isBetween(CAPACITY * 3 / 4, CAPACITY * 7 / 8);
          assertThat(cluster.client.table("junk").scan(Scan.all()).stream()).hasSize((int) written);
          precious.write(RowChange.of("other").deleteRow());
          RowChange logsAValue = RowChange.of("row").readValue("f", ByteString.copyFromUtf8("q"));
          assertThat(refusalOf(precious, logsAValue)).isPresent();
          assertRecoversByADrop(cluster, precious);
        });
  }

  @Test
  @KnownBug(id = "ST11", failsWith = "storage is full")
  void writesResumeOnceHalfOfALargeShardIsDeleted() {
    PlainCluster.run(
        cluster -> {
          Table junk = cluster.create("junk", 1);
          IntStream.range(0, 250).forEach(_ -> junk.write(junk()));
          cluster.client.admin().run(OperationRequest.compactTable("junk"));
          cluster.restartAll(cluster.storage);
          cluster.sleep(Duration.ofSeconds(60));
          cluster.storage.setCapacity(cluster.storage.usedBytes() * 6 / 5);
          cluster.sleep(Duration.ofSeconds(20));
          assertThat(refusalOf(junk, put("refused"))).isPresent();

          junk.scan(Scan.all()).stream()
              .limit(125)
              .toList()
              .forEach(row -> junk.write(RowChange.of(row.key()).deleteRow()));
          cluster.sleep(Duration.ofSeconds(90));

          assertThat(refusalOf(junk, put("later"))).isEmpty();
        });
  }

  @Test
  void aServerIsRecoveredAndEverythingRestartedWithNoRoomAtAll() {
    PlainCluster.run(
        cluster -> {
          Table precious = fill(cluster);
          cluster.storage.setCapacity(cluster.storage.usedBytes());
          assertThat(refusalOf(precious, RowChange.of("row").deleteRow())).isPresent();

          cluster.kill(cluster.ownerOf("precious").getName());
          assertThat(precious.get("row")).isPresent();
          cluster.restartAll(cluster.storage);

          assertThat(cluster.client.table("junk").scan(Scan.all()).stream()).hasSize((int) written);
          assertRecoversByADrop(cluster, precious);
        });
  }

  /** Each of these reads logs a horizon, and no compaction could merge the files of those. */
  @Test
  void readsOfCellsThatKeepExpiringGoOnAndMakeNoFiles() {
    PlainCluster.run(
        cluster -> {
          var family = Family.named("f").withMaxAge(Duration.ofSeconds(60));
          cluster.client.admin().run(OperationRequest.createTable("t", List.of(family), List.of()));
          Table table = cluster.client.table("t");
          for (int point = 0; point < 30; point++) {
            table.write(RowChange.of("series").put("f", "q" + point, "v"));
            cluster.sleep(Duration.ofSeconds(1));
          }
          cluster.client.admin().run(OperationRequest.flushTable("t"));
          Table junk = cluster.create("junk", 1);
          IntStream.range(0, 100).forEach(_ -> junk.write(junk()));
          cluster.client.admin().run(OperationRequest.flushTable("junk"));
          cluster.sleep(Duration.ofSeconds(20));
          cluster.storage.setCapacity(cluster.storage.usedBytes() + 100_000);
          var files = cluster.storage.list(StorageLayout.SORTED_FILES, "", Integer.MAX_VALUE);
          assertThat(table.get("series").orElseThrow().cells()).hasSizeGreaterThan(15);

          while (table.get("series").isPresent()) {
            cluster.sleep(Duration.ofSeconds(1));
          }

          assertThat(cluster.storage.list(StorageLayout.SORTED_FILES, "", Integer.MAX_VALUE))
              .isSubsetOf(files);
          assertThat(cluster.status().getStorageFull()).isTrue();
        });
  }

  /** The junk is only in a log and its runs, which one row of another table keeps from going. */
  @Test
  void aDropFreesSpaceEvenIfTheTableWasNeverFlushed() {
    PlainCluster.run(
        cluster -> {
          Table precious = cluster.create("precious", 3);
          List.of("0", "8", "f", "row").forEach(row -> precious.write(put(row)));
          Table junk = cluster.create("junk", 3);
          IntStream.range(0, 100).forEach(_ -> junk.write(junk()));
          cluster.sleep(Duration.ofSeconds(3));

          cluster.storage.setCapacity(cluster.storage.usedBytes() + 500_000);

          assertRecoversByADrop(cluster, precious);
          cluster.await("all is freed", () -> cluster.storage.usedBytes() < 500_000);
        });
  }

  /**
   * Writes until it is refused, and is still refused after the servers have freed what they can.
   */
  private Table fill(PlainCluster cluster) throws InterruptedException {
    cluster.storage.setCapacity(CAPACITY);
    Table precious = cluster.create("precious", 1);
    precious.write(put("row"));
    Table junk = cluster.create("junk", 3);
    for (long before = -1; written > before; cluster.sleep(Duration.ofSeconds(10))) {
      for (before = written; refusalOf(junk, junk()).isEmpty(); written++) {
        assertThat(cluster.storage.usedBytes()).isLessThan(CAPACITY);
        cluster.sleep(Duration.ofMillis(50));
      }
    }
    return precious;
  }

  private static void assertRecoversByADrop(PlainCluster cluster, Table precious)
      throws InterruptedException {
    assertThat(refusalOf(precious, put("refused")).orElseThrow())
        .contains("storage is full", "--purge");
    assertThat(precious.get("row")).isPresent();

    cluster.client.admin().run(OperationRequest.dropTable("junk").purging());

    cluster.await("a write succeeds", () -> refusalOf(precious, put("later")).isEmpty());
    assertThat(precious.get("refused")).isEmpty();
    assertThat(cluster.status().getStorageFull()).isFalse();
  }

  private static Optional<String> refusalOf(Table table, RowChange change) {
    try {
      table.write(change);
      return Optional.empty();
    } catch (RefloatException e) {
      assertThat(e.code()).isEqualTo(RefloatException.Code.STORAGE_FULL);
      assertThat(e.effect()).isEqualTo(RefloatException.Effect.NONE);
      return Optional.ofNullable(e.getMessage());
    }
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }

  private RowChange junk() {
    var value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return RowChange.of(HexFormat.of().toHexDigits(random.nextInt()))
        .put("f", ByteString.EMPTY, ByteString.copyFrom(value));
  }
}
