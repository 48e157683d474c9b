package io.refloat.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectRequest;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.table.KeyRange;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One server with 400 shards, over gRPC on loopback, with storage in memory that takes 1 ms to
 * append. It shows what the server itself costs. It is not part of the tests; run it with {@code
 * ./dev mvn -q -pl server -am test -Dtest=ServerBenchmark} and read {@code
 * server/target/surefire-reports}.
 */
class ServerBenchmark {
  private static final int SHARDS = 400;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Mutation PUT =
      Mutation.newBuilder()
          .setPut(Put.newBuilder().setFamily("f").setValue(ByteString.copyFrom(new byte[50])))
          .build();

  private final Environment environment = Environment.system();
  private final GrpcNetwork network = new GrpcNetwork();
  private final MemoryStorage storage = new MemoryStorage(environment);
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(network, ANY_PORT);
  private long lastEpoch;

  @Test
  void measure() {
    var fsync = new Faults.Fate.Succeed(Duration.ofMillis(1), Duration.ZERO);
    storage.inject(Faults.on(Faults.Call.APPEND, "", fsync));
    for (long id = 0; id < SHARDS; id++) {
      coordinator.shards.put(id, new ShardRecord(id, 1, KeyRange.getDefaultInstance()));
    }
    try (network;
        StorageServer first = start("first");
        StorageServer heir = start("heir")) {
      openAll(first, "first");
      write(first, 8, 50, 1_000); // warms up
      write(first, 8, 200, 1_000);
      write(first, 64, 1_000, 1); // warms up
      write(first, 64, 1_000, 1);
      write(first, 1, 2_000, 1);
      recover(first, heir);
    }
  }

  /** It neither flushes nor splits ahead, so that its whole log is left for the heir to replay. */
  private StorageServer start(String name) {
    var settings =
        ServerSettings.of(new ServerIdentity(name, "rack", ANY_PORT), List.of(coordinator.address))
            .withFlush(new FlushThresholds(1 << 30, 1 << 30, 1 << 30, Testbed.NEVER))
            .withAhead(CheckpointPolicy.OFF);
    StorageServer server = StorageServer.start(settings, environment, network, storage);
    await().until(() -> coordinator.incarnationOf(name) > 0);
    return server;
  }

  private void write(StorageServer server, int clients, int requests, int batch) {
    Duration cpuBefore = cpuTime();
    long start = environment.nanos();
    IntStream.range(0, clients)
        .mapToObj(
            _ ->
                CompletableFuture.runAsync(
                    () -> writeAsOneClient(server, requests, batch),
                    client -> environment.start("client", client)))
        .toList()
        .forEach(CompletableFuture::join);
    int changes = clients * requests * batch;
    double seconds = environment.since(start).toNanos() / 1e9;
    System.out.printf(
        "%d clients, batches of %d: %.0f changes/s, %.2f ms a request, %.1f us of CPU a change%n",
        clients,
        batch,
        changes / seconds,
        1e3 * seconds / requests,
        cpuTime().minus(cpuBefore).toNanos() / 1e3 / changes);
  }

  /** Of the clients too. */
  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private void writeAsOneClient(StorageServer server, int requests, int batch) {
    var random = ThreadLocalRandom.current();
    long client = random.nextLong();
    for (long first = 1; first <= (long) requests * batch; first += batch) {
      var request = WriteRequest.newBuilder().setClientId(client).setFinishedBelow(first);
      for (long number = first; number < first + batch; number++) {
        request
            .addChangesBuilder()
            .setShardId(random.nextInt(SHARDS))
            .setRow(ByteString.copyFromUtf8(Long.toHexString(random.nextLong())))
            .setNumber(number)
            .setStamp(environment.wallMicros() / 1_000)
            .addMutations(PUT);
      }
      var reply = call(server, DataGrpc.getWriteMethod(), request.build()).join();
      assertThat(reply.getOutcomesList().stream().filter(Outcome::hasRefusal).findAny()).isEmpty();
    }
  }

  private void recover(StorageServer first, StorageServer heir) {
    var inspect = InspectRequest.getDefaultInstance();
    var lost = call(first, HostingGrpc.getInspectMethod(), inspect).join();
    long start = environment.nanos();
    openAll(heir, "heir", bequeath(lost.getIncarnation()));
    System.out.printf(
        "%d edits, %d MiB of log, %d MiB of memory: recovered in %d ms%n",
        lost.getUnflushedEdits(),
        lost.getUnflushedBytes() >> 20,
        lost.getMemoryTableBytes() >> 20,
        environment.since(start).toMillis());
    assertThat(call(heir, HostingGrpc.getInspectMethod(), inspect).join().getEditsReplayed())
        .isEqualTo(lost.getUnflushedEdits());
  }

  private DeadLog bequeath(long dead) {
    coordinator.shards.values().forEach(shard -> shard.orphan(dead));
    return Testbed.describe(dead, storage.fenceLog(new StoragePath(StorageLayout.serverLog(dead))))
        .build();
  }

  private void openAll(StorageServer server, String name, DeadLog... logs) {
    var request =
        CommandRequest.newBuilder()
            .setTo(to(name))
            .addSchemas(Testbed.TABLE)
            .addAllDeadLogs(List.of(logs));
    for (ShardRecord shard : coordinator.shards.values()) {
      shard.begin(++lastEpoch, coordinator.incarnationOf(name));
      request.addCommands(shard.open());
    }
    request.setWaitMillis((int) PATIENCE.toMillis());
    assertThat(
            call(server, HostingGrpc.getCommandMethod(), request.build()).join().getResultsList())
        .allMatch(result -> result.getState() == CommandResult.State.DONE);
  }

  private Addressee to(String name) {
    return Addressee.newBuilder().setIncarnation(coordinator.incarnationOf(name)).build();
  }

  private <Q, R> CompletableFuture<R> call(
      StorageServer server, MethodDescriptor<Q, R> method, Q request) {
    return network.call(server.address(), method, request, PATIENCE);
  }
}
