package io.refloat.cli.data;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.refloat.cli.TestClients;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.ShardInfo;
import io.refloat.client.Table;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.ThrowawayCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Valid requests from many connections, which together need several times a real server's heap. All
 * are answered in the end, by the same incarnation.
 */
class FloodTest {
  private static final String HEAP = "-Xmx256m";
  private static final String BUFFERS = "-XX:MaxDirectMemorySize=512m";
  private static final int CLIENTS = 8;
  private static final int VERSIONS = 3;
  private static final ByteString LARGEST = incompressible(Limits.MAX_VALUE_BYTES);
  private static final ByteString BODY = copyFromUtf8("body");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path scratch;

  private static ThrowawayCluster throwaway;
  private static List<RefloatClient> clients;
  private static long incarnation;

  @BeforeAll
  static void startASmallServer() throws Exception {
    throwaway = new ThrowawayCluster(scratch, new ClusterShape(3, 1, 3, 1));
    throwaway.keepLogs();
    LocalCluster cluster = throwaway.cluster();
    cluster.tune(
        Tuning.DEFAULTS.withJvmOptions(
            node -> node.role() == Role.SERVER, "-Xms64m", HEAP, BUFFERS));
    cluster.up(_ -> {});
    clients =
        Stream.generate(
                () -> RefloatClient.connect(cluster.layout().coordinators(), TestClients.OPTIONS))
            .limit(CLIENTS)
            .toList();
    incarnation = clients.getFirst().admin().status().getServers(0).getIncarnation();
  }

  @AfterEach
  void theServerHasLivedThroughIt() {
    assertThat(throwaway.cluster().dead()).isEmpty();
    assertThat(clients.getFirst().admin().status().getServersList())
        .allMatch(server -> server.getIncarnation() == incarnation);
  }

  @AfterAll
  static void stop() throws Exception {
    clients.forEach(RefloatClient::close);
    throwaway.close();
  }

  @ParameterizedTest
  @EnumSource
  void oneAtATime(Flood flood) {
    flood.run.accept(flood.table() + "-alone");
  }

  @Test
  void allAtOnce() {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.of(Flood.values())
          .map(it -> CompletableFuture.runAsync(() -> it.run.accept(it.table()), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  @Test
  void scansOfARowThatIsAQuarterOfTheHeap() {
    scanADeepRow("deeper", 12, 16);
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Flood {
    SCANNED(FloodTest::scansOfManyLargeVersions),
    DEEP(FloodTest::scansOfRowsThatAreLargeThoughNoValueIs),
    WRITTEN(FloodTest::largePutsThatAreReadFlushedAndCompactedMeanwhile),
    CHANGED(FloodTest::conditionsOnALargeValueAndIncrementsBesideIt),
    UNREAD(FloodTest::callersThatNeverReadTheirReplies);

    private final Consumer<String> run;

    Flood(Consumer<String> run) {
      this.run = run;
    }

    String table() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static void scansOfManyLargeVersions(String name) {
    createWithALargeRow(name);
    Scan scan = Scan.all().select(Cells.NEWEST.versions(VERSIONS));

    assertThat(
            flood(
                name,
                32,
                (table, _) ->
                    table
                        .scan(scan)
                        .firstPageAsync()
                        .thenApply(it -> it.rows().get(0).cells().size())))
        .containsOnly(VERSIONS);
  }

  /** Each value is a fiftieth of the heap, so that a server with a cap on values takes it too. */
  private static void scansOfRowsThatAreLargeThoughNoValueIs(String name) {
    scanADeepRow(name, 6, 32);
  }

  private static void scanADeepRow(String name, int versions, int scans) {
    List<Family> families = List.of(Family.named("f").withMaxVersions(versions));
    clients.getFirst().admin().run(OperationRequest.createTable(name, families, List.of()));
    for (int i = 0; i < versions; i++) {
      ByteString value = LARGEST.substring(0, 5_000_000);
      clients.getFirst().table(name).write(RowChange.of("doc").put("f", BODY, value));
    }
    Scan scan = Scan.all().select(Cells.NEWEST.versions(versions));

    assertThat(
            flood(
                name,
                scans,
                (table, _) ->
                    table
                        .scan(scan)
                        .firstPageAsync()
                        .thenApply(it -> it.rows().get(0).cells().size())))
        .containsOnly(versions);
  }

  private static void largePutsThatAreReadFlushedAndCompactedMeanwhile(String name) {
    create(name);

    assertThat(flood(name, 48, FloodTest::putAndReadBack)).containsOnly(true);
  }

  private static void conditionsOnALargeValueAndIncrementsBesideIt(String name) {
    createWithALargeRow(name);
    RowChange conditional = RowChange.of("doc").put("f", "q", "v").onlyIfAbsent("f", BODY);
    RowChange increment = RowChange.of("doc").increment("f", copyFromUtf8("again"), 1);

    assertThat(flood(name, 64, (table, i) -> table.writeAsync(i < 32 ? conditional : increment)))
        .flatMap(result -> result.applied() ? result.counters() : List.of())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 32).mapToObj(n -> (long) n).toList());
  }

  private static void callersThatNeverReadTheirReplies(String name) {
    ShardInfo shard = createWithALargeRow(name);
    Table table = clients.getFirst().table(name);
    table.write(RowChange.of("small").put("f", "q", "v"));
    Address server = throwaway.cluster().layout().withRole(Role.SERVER).getFirst().address();
    var scan = ScanRequest.newBuilder().setShardId(shard.id()).setTimeoutMillis(3_000).build();
    var networks = Stream.generate(GrpcNetwork::new).limit(CLIENTS).toList();
    try {
      for (int i = 0; i < 128; i++) {
        var call =
            networks
                .get(i % CLIENTS)
                .channel(server)
                .newCall(DataGrpc.getScanMethod(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(scan);
        call.halfClose();
      }

      table.write(RowChange.of("small").put("f", "q", "w"));
      assertThat(table.get("doc")).isPresent();
    } finally {
      networks.forEach(GrpcNetwork::close);
    }
  }

  private static CompletableFuture<Boolean> putAndReadBack(Table table, int number) {
    ByteString row = copyFromUtf8("r" + number);
    return table
        .writeAsync(RowChange.of(row).put("f", BODY, LARGEST))
        .thenCompose(_ -> table.getAsync(row, Cells.NEWEST))
        .thenApply(got -> got.orElseThrow().cells().get(0).value().equals(LARGEST));
  }

  private static <T> List<T> flood(
      String table, int count, BiFunction<Table, Integer, CompletableFuture<T>> request) {
    var answers = new ArrayList<CompletableFuture<T>>();
    for (int i = 0; i < count; i++) {
      answers.add(request.apply(clients.get(i % CLIENTS).table(table), i));
    }
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static ShardInfo createWithALargeRow(String name) {
    create(name);
    for (int i = 0; i < VERSIONS; i++) {
      clients.getFirst().table(name).write(RowChange.of("doc").put("f", BODY, LARGEST));
    }
    return clients.getFirst().admin().shards(name).getFirst();
  }

  private static void create(String name) {
    List<Family> families = List.of(Family.named("f").withMaxVersions(VERSIONS));
    clients.getFirst().admin().run(OperationRequest.createTable(name, families, List.of()));
  }

  private static ByteString incompressible(int bytes) {
    var value = new byte[bytes];
    new Random(1).nextBytes(value);
    return ByteString.copyFrom(value);
  }
}
