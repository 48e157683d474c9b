package io.refloat.gateway;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Scan;
import io.refloat.client.ShardInfo;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Two clients are each ten rows into a scan that no buffer could hold, and in the middle of a
 * stream of puts and increments, when a rack falls silent. Row n has the key {@code n%10-n}, and
 * its first digit chooses its shard, so the scan and the writes have every shard still before them.
 */
class RackLossTest {
  private static final int ROWS = 20_000;
  private static final int KEYS_PER_VALUE = 250;
  private static final int WRITES_AFTER_THE_LOSS = 30;
  private static final TableId SCANNED = TableId.of("scanned");
  private static final TableId WRITES = TableId.of("writes");

  private static GatewayCluster cluster;

  @BeforeAll
  static void fill() throws Exception {
    cluster = new GatewayCluster(new ClusterShape(4, 4, 4, 2, 3));
    for (String table : List.of("scanned", "writes")) {
      var create = CreateTableRequest.of(table).addFamily("f");
      IntStream.range(1, 10).forEach(digit -> create.addSplit(copyFromUtf8("" + digit)));
      cluster.admin.createTable(create);
    }
    for (List<String> keys : Lists.partition(keysInOrder(), 2_000)) {
      BulkMutation bulk = BulkMutation.create(SCANNED);
      keys.forEach(
          key -> bulk.add(key, Mutation.create().setCell("f", "q", key.repeat(KEYS_PER_VALUE))));
      cluster.data().bulkMutateRows(bulk);
    }
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void noClientNoticesMoreThanADelay() throws Exception {
    var struck = new AtomicBoolean();
    var writing = CompletableFuture.supplyAsync(() -> write(struck), Thread.ofPlatform()::start);
    try (var node = ForeignClient.node(cluster.address(), "rack-loss", "" + ROWS)) {
      node.awaitLine("scanning");
      Iterator<Row> scan = beginScan(cluster.data());

      // It has a server, a file node and a member of the catalog, and no gateway.
      List<Node> rack = cluster.local.layout().inRack("rack-3");
      assertHostsALaterShardOfEachTable(rack);
      cluster.local.pause(rack);
      struck.set(true);
      node.tellToGoOn();

      finishScan(scan);
      var expected = new TreeMap<String, List<ByteString>>();
      expectWrites("node", Integer.parseInt(node.awaitLine("wrote")), expected);
      expectWrites("java", writing.join(), expected);
      assertThat(written()).isEqualTo(expected);
    } finally {
      struck.set(true);
    }
  }

  @Test
  void aScanGoesOnWhereItWasWhenItsGatewayIsKilledAndStartedAgain() throws Exception {
    Iterator<Row> scan = beginScan(cluster.clients.getLast());

    cluster.local.restart(List.of(cluster.local.layout().withRole(Role.GATEWAY).getLast()));

    finishScan(scan);
  }

  private static String keyOf(int number) {
    return "%d-%06d".formatted(number % 10, number);
  }

  private static List<String> keysInOrder() {
    return IntStream.range(0, ROWS).mapToObj(RackLossTest::keyOf).sorted().toList();
  }

  private static Iterator<Row> beginScan(BigtableDataClient client) {
    Iterator<Row> scan = client.readRows(Query.create(SCANNED)).iterator();
    expectRows(keysInOrder().subList(0, 10), scan);
    return scan;
  }

  private static void finishScan(Iterator<Row> scan) {
    expectRows(keysInOrder().subList(10, ROWS), scan);
    assertThat(scan).isExhausted();
  }

  private static void expectRows(List<String> keys, Iterator<Row> scan) {
    for (String key : keys) {
      Row row = scan.next();
      assertThat(row.getKey().toStringUtf8()).isEqualTo(key);
      assertThat(row.getCells())
          .singleElement()
          .returns(copyFromUtf8(key.repeat(KEYS_PER_VALUE)), cell -> cell.getValue());
    }
  }

  private static void assertHostsALaterShardOfEachTable(List<Node> rack) {
    for (String table : List.of("scanned", "writes")) {
      List<ShardInfo> shards = cluster.direct.admin().shards(table);
      assertThat(shards.subList(1, shards.size()))
          .extracting(shard -> Objects.requireNonNull(shard.server()).getName())
          .containsAnyElementsOf(rack.stream().map(Node::name).toList());
    }
  }

  /** Returns how many rows it put, each of which also raised one of ten counters. */
  private static int write(AtomicBoolean struck) {
    int written = 0;
    for (int afterwards = 0; afterwards < WRITES_AFTER_THE_LOSS; written++) {
      String key = keyOf(written);
      cluster.data().mutateRow(RowMutation.create(WRITES, key + "-java").setCell("f", "q", key));
      Row counter =
          cluster
              .data()
              .readModifyWriteRow(
                  ReadModifyWriteRow.create(WRITES, written % 10 + "-java").increment("f", "n", 1));
      assertThat(counter.getCells().getFirst().getValue()).isEqualTo(count(written / 10 + 1));
      afterwards += struck.get() ? 1 : 0;
    }
    return written;
  }

  /** The family keeps every version, so a write that was applied twice would show. */
  private static void expectWrites(String client, int written, Map<String, List<ByteString>> rows) {
    for (int number = 0; number < written; number++) {
      rows.put(keyOf(number) + "-" + client, List.of(copyFromUtf8(keyOf(number))));
      rows.computeIfAbsent(number % 10 + "-" + client, _ -> new ArrayList<>())
          .addFirst(count(number / 10 + 1));
    }
  }

  private static Map<String, List<ByteString>> written() {
    var rows = new TreeMap<String, List<ByteString>>();
    for (var row :
        cluster
            .direct
            .table("writes")
            .scan(Scan.all().select(Cells.NEWEST.versions(Integer.MAX_VALUE)))) {
      rows.put(row.key().toStringUtf8(), row.cells().stream().map(cell -> cell.value()).toList());
    }
    return rows;
  }

  private static ByteString count(int value) {
    return ByteString.copyFrom(Longs.toByteArray(value));
  }
}
