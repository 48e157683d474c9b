package io.refloat.cli.rehearsal;

import static io.refloat.client.OperationRequest.flushTable;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.environment.Environment;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.probes.SilenceReports;
import io.refloat.protocol.silence.SilenceGrpc;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.server.checkpoint.CheckpointPolicy;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Has a server inherit the shards of one after another, and a standby take over, all by the real
 * code. A real loss is nearly always a process's first, and without this half of its processor time
 * goes to linking, interpreting and compiling. See journal/recovery-rehearsal.md.
 */
public final class Rehearsal {
  private static final List<Address> COORDINATORS =
      List.of(new Address("coordinator", 1), new Address("coordinator", 2));
  private static final CheckpointPolicy EACH_BATCH =
      new CheckpointPolicy(2 << 10, Duration.ofMillis(20));
  private static final String HEIR = "heir";
  private static final long HEAP_BYTES = 64 << 20;
  private static final int BATCH_ROWS = 512;

  /** So that reads wait for storage, as an heir's first ones do. */
  private static final Faults SLOW_READS =
      Faults.on(
          Faults.Call.READ_FILE, "", new Faults.Fate.Succeed(Duration.ofMillis(1), Duration.ZERO));

  /**
   * How much is played. The JVM compiles a method after some 250 calls.
   *
   * @param batches written before each loss, each of which leaves a run in every shard
   */
  public record Script(int losses, int shards, int batches, int valueBytes, int backlog) {
    public static final Script OF_A_SERVER = new Script(5, 64, 4, 300, 128);
    public static final Script OF_A_COORDINATOR = new Script(3, 192, 1, 8, 16);
  }

  private final Environment environment;
  private final MemoryNetwork network;
  private final MemoryStorage storage;
  private final Queue<Coordinator> coordinators = new ArrayDeque<>();
  private final Deque<StorageServer> servers = new ArrayDeque<>();

  private long suspicions;

  Rehearsal(Environment environment) {
    this.environment = environment;
    network = new MemoryNetwork(environment);
    storage = new MemoryStorage(environment, MemoryNetwork.CLUSTER_ID);
  }

  /** Returns how many recoveries the last coordinator knew of. */
  int play(Script script) throws InterruptedException {
    try (var client =
        RefloatClient.connect(COORDINATORS, ClientOptions.DEFAULT, network, environment)) {
      startCoordinator();
      new SampleRequests(client, "none", environment).awaitLive(startServer(HEIR));
      startCoordinator();
      for (int loss = 1; loss <= script.losses(); loss++) {
        lose(startServer("doomed-" + loss), client, script);
      }
      coordinators.remove().close();
      return client.admin().status().getRecoveriesCount();
    } finally {
      servers.forEach(StorageServer::close);
      coordinators.forEach(Coordinator::close);
    }
  }

  /** Its table is new, so that it gets at most half of all shards and has its heir planned. */
  private void lose(String doomed, RefloatClient client, Script script)
      throws InterruptedException {
    var requests = new SampleRequests(client, doomed, environment);
    requests.awaitLive(doomed);
    requests.create(script.shards());
    requests.add(BATCH_ROWS, Long.BYTES);
    client.admin().run(flushTable(doomed));
    restAfter(() -> List.of(doomed, HEIR).forEach(requests::reshape));
    write(requests, script);
    suspectLastServer();
    servers.removeLast().close();
    restAfter(() -> requests.revisit(script.backlog()));
  }

  private void suspectLastServer() {
    Set<String> doomed = Set.of(servers.getLast().address().toString());
    var silent = new SilentNodes(doomed, Set.of(), Set.of(), Set.of());
    network
        .call(
            servers.getFirst().address(),
            SilenceGrpc.getReportMethod(),
            SilenceReports.encode(silent, 1, ++suspicions),
            Timeouts.DEFAULT.giveUp())
        .join();
  }

  private void write(SampleRequests requests, Script script) throws InterruptedException {
    for (int batch = 0; batch < script.batches(); batch++) {
      restAfter(() -> requests.add(BATCH_ROWS, script.valueBytes()));
      environment.sleep(EACH_BATCH.interval());
    }
    requests.add(BATCH_ROWS, Long.BYTES); // which is usually left in the log's tail
  }

  /** For as long again, so that the busier the machine is, the less this takes of it. */
  private void restAfter(Runnable step) throws InterruptedException {
    long start = environment.nanos();
    step.run();
    environment.sleep(environment.since(start));
  }

  private void startCoordinator() {
    Address address = COORDINATORS.get(coordinators.size());
    String name = "coordinator-" + address.port();
    coordinators.add(
        Coordinator.start(
            CoordinatorSettings.of(name, name, address), environment, network.connect(), storage));
  }

  private String startServer(String name) {
    var settings =
        ServerSettings.of(new ServerIdentity(name, name, new Address(name, 1)), COORDINATORS)
            .withHeap(HEAP_BYTES)
            .withAhead(EACH_BATCH);
    MemoryStorage slow = storage.connect(environment);
    slow.inject(SLOW_READS);
    servers.add(StorageServer.start(settings, environment, network.connect(), slow));
    return name;
  }
}
