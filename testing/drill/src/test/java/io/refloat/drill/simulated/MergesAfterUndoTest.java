package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.splitShard;
import static io.refloat.client.OperationRequest.truncateTable;
import static io.refloat.client.OperationRequest.undropTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.coordinator.balancing.BalancerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is made anew is merged just as the one that it stands for would be. */
class MergesAfterUndoTest {
  private static final BalancerSettings EAGER =
      new BalancerSettings(
          Set.of(), Duration.ofMillis(250), 8 << 20, 1_000, Duration.ofSeconds(30));

  @ParameterizedTest
  @ValueSource(strings = {"restored", "undropped", "emptied and undropped", "cloned", "renewed"})
  void emptiedShardsAreMergedDownToAsManyAsItWasCreatedWith(String how) {
    PlainCluster.run(
        EAGER,
        cluster -> {
          Admin admin = cluster.client.admin();
          Table table = cluster.create("t", 2);
          table.writeAll(
              Stream.of("0", "f").map(it -> RowChange.of(it).put("f", "q", "v")).toList());
          Stream.of("1", "2", "3", "a", "b")
              .forEach(it -> admin.run(splitShard("t", copyFromUtf8(it))));

          String made = makeAnew(how, cluster);
          assertThat(admin.shards(made)).hasSize(7);
          cluster.restartAll(cluster.storage);
          cluster.sleep(Duration.ofMinutes(3));

          assertThat(admin.shards(made)).hasSize(2);
        });
  }

  @Test
  void butNotThoseThatAwaitTheirFirstRows() {
    PlainCluster.run(
        EAGER,
        cluster -> {
          cluster.create("t", 1);
          Stream.of("1", "2")
              .forEach(it -> cluster.client.admin().run(splitShard("t", copyFromUtf8(it))));

          makeAnew("undropped", cluster);
          cluster.sleep(Duration.ofMinutes(3));

          assertThat(cluster.client.admin().shards("t")).hasSize(3);
        });
  }

  @Test
  void smallShardsAreMergedThoughTheFileThatTheyShareIsLarge() {
    PlainCluster.run(
        EAGER,
        cluster -> {
          Table table = cluster.create("t", 1);
          List<String> keys = "abcdefgh".chars().mapToObj(Character::toString).toList();
          keys.forEach(it -> table.write(noise(it, 300_000)));
          keys.stream()
              .skip(1)
              .forEach(it -> cluster.client.admin().run(splitShard("t", copyFromUtf8(it))));

          cluster.sleep(Duration.ofMinutes(3));

          assertThat(cluster.client.admin().shards("t")).hasSizeBetween(3, 4);
        });
  }

  private static String makeAnew(String how, PlainCluster cluster) throws InterruptedException {
    Admin admin = cluster.client.admin();
    switch (how) {
      case "restored" -> {
        long mistake = admin.run(truncateTable("t")).getId();
        admin.run(restoreSnapshot(admin.undoOf(mistake).orElseThrow().getName()));
      }
      case "cloned" -> {
        admin.run(createSnapshot("t", "s"));
        admin.run(cloneTable("s", "copy"));
        return "copy";
      }
      case "renewed" -> {
        cluster.client.table("t").write(noise("1", 2 << 20));
        cluster.storage.setCapacity(cluster.storage.usedBytes());
        admin.run(truncateTable("t").purging());
        cluster.storage.setCapacity(Long.MAX_VALUE);
      }
      default -> {
        if (how.startsWith("emptied")) {
          admin.run(truncateTable("t").purging());
        }
        admin.run(dropTable("t"));
        admin.run(undropTable("t"));
      }
    }
    return "t";
  }

  private static RowChange noise(String row, int bytes) {
    var value = new byte[bytes];
    new Random(row.hashCode()).nextBytes(value);
    return RowChange.of(row).put("f", ByteString.EMPTY, ByteString.copyFrom(value));
  }
}
