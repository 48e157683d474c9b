package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.ConditionalRowMutation;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * What the same work costs with our client and with Google's through a gateway. Every value that is
 * read is checked. It is no part of the tests; see docs/benchmarks.md for the command.
 */
class GatewayCostBenchmark {
  private static final Duration EACH = Duration.ofSeconds(5);
  private static final int ROWS = 200_000;
  private static final int BATCH = 500;
  private static final ByteString Q = copyFromUtf8("q");
  private static final Filter NEWEST = FILTERS.limit().cellsPerColumn(1);
  private static final Tuning TUNING =
      Tuning.DEFAULTS.withJvmOptions(
          it -> it.role() == Role.GATEWAY || it.role() == Role.SERVER,
          "-Xms1g",
          "-Xmx1g",
          "-XX:TieredStopAtLevel=4",
          "-XX:ActiveProcessorCount=4",
          "-Dio.netty.eventLoopThreads=2");

  private final AtomicLong fresh = new AtomicLong();

  /** Each step returns how many rows it has handled. */
  private record Work(String name, int threads, Step direct, Step gateway) {}

  private interface Step {
    int take();
  }

  private static ByteString key(long number) {
    return copyFromUtf8("%08x".formatted((int) (number * 0x9E3779B1L)) + number);
  }

  private static ByteString value(ByteString key) {
    return copyFromUtf8(key.toStringUtf8().repeat(12).substring(0, 100));
  }

  /** Half of the reads go to a sixteenth of the rows. */
  private static ByteString popularKey() {
    return key((long) (ROWS * Math.pow(ThreadLocalRandom.current().nextDouble(), 4)));
  }

  private ByteString freshKey() {
    return key(fresh.getAndIncrement());
  }

  private static int checked(boolean right) {
    assertThat(right).isTrue();
    return 1;
  }

  private static RowChange put(ByteString key) {
    return RowChange.of(key).put("f", Q, value(key));
  }

  private static Mutation set(ByteString key) {
    return Mutation.create().setCell("f", Q, value(key));
  }

  @Test
  @Timeout(1_200)
  void measure() throws Exception {
    try (var cluster = new GatewayCluster(new ClusterShape(3, 3, 3, 1), TUNING)) {
      for (String table : List.of("old", "new")) {
        cluster
            .direct
            .admin()
            .run(
                OperationRequest.createTable(
                    table, List.of(Family.named("f")), OperationRequest.evenHexSplits(12)));
      }
      while (fresh.get() < ROWS) {
        cluster
            .direct
            .table("old")
            .writeAll(IntStream.range(0, BATCH).mapToObj(_ -> put(freshKey())).toList());
      }
      var works = new ArrayList<>(reads(cluster.direct.table("old"), cluster.data()));
      works.addAll(writes(cluster.direct.table("new"), cluster.data()));
      for (String round : List.of("warm-up", "first", "second")) {
        for (Work work : works) {
          System.out.printf(
              "%s | %s, %d at once | %s | %s%n",
              round,
              work.name,
              work.threads,
              run(cluster, work.threads, work.direct),
              run(cluster, work.threads, work.gateway));
        }
      }
    }
  }

  /** An append makes the gateway read the row before it writes. */
  @Test
  void contendForOneRow() throws Exception {
    try (var cluster = new GatewayCluster(new ClusterShape(3, 3, 3, 1), TUNING)) {
      cluster
          .direct
          .admin()
          .run(OperationRequest.createTable("hot", List.of(Family.named("f")), List.of()));
      var acknowledged = new AtomicLong();
      var rules =
          ReadModifyWriteRow.create(TableId.of("hot"), "r")
              .increment("f", Q, 1)
              .append("f", "x", "\0");
      for (int gateways : List.of(1, 1, 2)) {
        Step step =
            () -> {
              cluster
                  .clients
                  .get(ThreadLocalRandom.current().nextInt(gateways))
                  .readModifyWriteRow(rules);
              acknowledged.incrementAndGet();
              return 1;
            };
        for (int callers : List.of(32, 512)) {
          System.out.printf(
              "%d on one row | %d gateways | %s%n", callers, gateways, run(cluster, callers, step));
        }
      }
      assertThat(cluster.direct.table("hot").increment(copyFromUtf8("r"), "f", Q, 0))
          .isEqualTo(acknowledged.get());
    }
  }

  private static List<Work> reads(Table table, BigtableDataClient data) {
    TableId id = TableId.of(table.name());
    Step get =
        keyed(
            GatewayCostBenchmark::popularKey,
            key ->
                checked(
                    table
                        .get(key, Cells.NEWEST)
                        .orElseThrow()
                        .cells()
                        .getFirst()
                        .value()
                        .equals(value(key))));
    Step readRow =
        keyed(
            GatewayCostBenchmark::popularKey,
            key ->
                checked(
                    data.readRow(id, key, NEWEST)
                        .getCells()
                        .getFirst()
                        .getValue()
                        .equals(value(key))));
    Step scan =
        () ->
            ROWS
                * checked(
                    ROWS
                        == table.scan(Scan.all()).stream()
                            .filter(row -> row.cells().getFirst().value().equals(value(row.key())))
                            .count());
    Step readRows =
        () ->
            ROWS
                * checked(
                    ROWS
                        == data.readRows(Query.create(id).filter(NEWEST)).stream()
                            .filter(
                                row ->
                                    row.getCells()
                                        .getFirst()
                                        .getValue()
                                        .equals(value(row.getKey())))
                            .count());
    return List.of(
        new Work("get", 1, get, readRow),
        new Work("get", 64, get, readRow),
        new Work("scan", 1, scan, readRows));
  }

  private List<Work> writes(Table table, BigtableDataClient data) {
    TableId id = TableId.of(table.name());
    Step put = keyed(this::freshKey, key -> checked(table.write(put(key)).applied()));
    Step mutateRow =
        keyed(
            this::freshKey,
            key -> {
              data.mutateRow(RowMutation.create(id, key, set(key)));
              return 1;
            });
    Step batch =
        () ->
            table
                .writeAll(IntStream.range(0, BATCH).mapToObj(_ -> put(freshKey())).toList())
                .size();
    Step mutateRows =
        () -> {
          BulkMutation bulk = BulkMutation.create(id);
          IntStream.range(0, BATCH)
              .mapToObj(_ -> freshKey())
              .forEach(key -> bulk.add(key, set(key)));
          data.bulkMutateRows(bulk);
          return BATCH;
        };
    Step increment = keyed(this::freshKey, key -> checked(table.increment(key, "f", Q, 1) == 1));
    Step readModifyWrite =
        keyed(
            this::freshKey,
            key ->
                checked(
                    data.readModifyWriteRow(ReadModifyWriteRow.create(id, key).increment("f", Q, 1))
                            .getCells()
                            .getFirst()
                            .getValue()
                            .byteAt(7)
                        == 1));
    Step checkAndPut =
        keyed(this::freshKey, key -> checked(table.checkAndPut(key, "f", Q, null, value(key))));
    Step checkAndMutate =
        keyed(
            this::freshKey,
            key ->
                checked(
                    !data.checkAndMutateRow(
                        ConditionalRowMutation.create(id, key).otherwise(set(key)))));
    return List.of(
        new Work("put", 1, put, mutateRow),
        new Work("put", 64, put, mutateRow),
        new Work("batch of " + BATCH, 8, batch, mutateRows),
        new Work("increment", 1, increment, readModifyWrite),
        new Work("put if absent", 1, checkAndPut, checkAndMutate));
  }

  private static Step keyed(Supplier<ByteString> keys, ToIntFunction<ByteString> step) {
    return () -> step.applyAsInt(keys.get());
  }

  private static String run(GatewayCluster cluster, int threads, Step step) {
    ProcessHandle gateway =
        ProcessHandle.of(cluster.local.process(cluster.gateway()).orElseThrow().pid())
            .orElseThrow();
    var micros = new ConcurrentHistogram(2);
    var rows = new AtomicLong();
    long gatewayBefore = cpuMicros(gateway);
    long ownBefore = cpuMicros(ProcessHandle.current());
    long start = System.nanoTime();
    Runnable loop =
        () -> {
          for (long now = start; now - start < EACH.toNanos(); ) {
            long sent = System.nanoTime();
            rows.addAndGet(step.take());
            now = System.nanoTime();
            micros.recordValue((now - sent) / 1000);
          }
        };
    IntStream.range(0, threads)
        .mapToObj(_ -> CompletableFuture.runAsync(loop, Thread.ofVirtual()::start))
        .toList()
        .forEach(CompletableFuture::join);
    return "%,.0f rows/s, p50 %.2f ms, p99 %.2f ms, us of CPU a row: client %.1f, gateway %.1f"
        .formatted(
            rows.get() * 1e9 / (System.nanoTime() - start),
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            (cpuMicros(ProcessHandle.current()) - ownBefore) / rows.doubleValue(),
            (cpuMicros(gateway) - gatewayBefore) / rows.doubleValue());
  }

  private static long cpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }
}
