package io.refloat.cli.rehearsal;

import static io.refloat.client.OperationRequest.flushTable;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has two servers inherit a third's shards, and a standby take over, all by the real code. A real
 * loss is nearly always a process's first, and without this half of its processor time goes to
 * linking, interpreting and compiling. See journal/decisions/recovery-rehearsal.md.
 */
public final class Rehearsal {
  private static final List<Address> COORDINATORS =
      List.of(new Address("coordinator", 1), new Address("coordinator", 2));
  private static final CheckpointPolicy EACH_BATCH =
      new CheckpointPolicy(2 << 10, Duration.ofMillis(20));
  private static final String HEIR = "heir";

  /** So that one splits the log for the other. */
  private static final String OTHER_HEIR = "other-heir";

  private static final String TABLE = "rehearsal";
  private static final long HEAP_BYTES = 64 << 20;
  private static final int BATCH_ROWS = 512;

  /** So that reads wait for storage, as an heir's first ones do. */
  private static final Faults SLOW_READS =
      Faults.on(
          Faults.Call.READ_FILE, "", new Faults.Fate.Succeed(Duration.ofMillis(1), Duration.ZERO));

  /** So that the last writes stay in the log's tail. No shard is loaded early without one. */
  private static final Faults NO_CHECKPOINTS =
      Faults.on(Faults.Call.COMMIT_FILE, StorageLayout.AHEAD_FILES, new Faults.Fate.Refuse());

  /**
   * How much is played. The JVM compiles a method after some 250 calls.
   *
   * @param losses how often it is to be played
   * @param batches written before each loss, each of which leaves a run in every shard
   * @param rackLosses how often a {@link RackRehearsal} is to be played afterwards
   */
  public record Script(
      int losses, int shards, int batches, int valueBytes, int backlog, int rackLosses) {
    public static final Script OF_A_SERVER = new Script(5, 96, 3, 500, 96, 0);
    public static final Script OF_A_COORDINATOR = new Script(1, 192, 1, 8, 16, 3);
  }

  private final Environment environment;
  private final MemoryNetwork network;
  private final MemoryStorage storage;
  private final Queue<Coordinator> coordinators = new ArrayDeque<>();
  private final Deque<StorageServer> servers = new ArrayDeque<>();
  private int earlyShards;

  Rehearsal(Environment environment) {
    this.environment = environment;
    network = new MemoryNetwork(environment);
    storage = new MemoryStorage(environment, MemoryNetwork.CLUSTER_ID);
    storage.allowPreparedFences();
  }

  /** Returns how many recoveries the last coordinator knew of. */
  int play(Script script) throws InterruptedException {
    try (var client =
        RefloatClient.connect(COORDINATORS, ClientOptions.DEFAULT, network, environment)) {
      startCoordinator();
      var requests = new SampleRequests(client, TABLE, environment);
      requests.awaitLive(startServer(HEIR, slowStorage()));
      requests.awaitLive(startServer(OTHER_HEIR, slowStorage()));
      startCoordinator();
      MemoryStorage doomed = storage.connect(environment);
      requests.awaitLive(startServer("doomed", doomed));
      requests.create(script.shards());
      requests.add(BATCH_ROWS, Long.BYTES);
      client.admin().run(flushTable(TABLE));
      write(requests, script);
      doomed.inject(NO_CHECKPOINTS);
      requests.add(BATCH_ROWS, Long.BYTES);
      loseLastServer();
      requests.revisit(script.backlog());
      earlyShards = inspectAll().mapToInt(it -> it.getInherited().getEarlyShards()).sum();
      requests.reshape(OTHER_HEIR);
      coordinators.remove().close();
      return client.admin().status().getRecoveriesCount();
    } finally {
      servers.forEach(StorageServer::close);
      coordinators.forEach(Coordinator::close);
    }
  }

  /** How many shards the heirs have loaded before their command. */
  int earlyShards() {
    return earlyShards;
  }

  /** As in a silent loss, its heirs have the time to read its log before the verdict. */
  private void loseLastServer() throws InterruptedException {
    StorageServer doomed = servers.removeLast();
    try (doomed) {
      Set<String> suspects = Set.of(doomed.address().toString());
      coordinators
          .element()
          .silence()
          .publish(new SilentNodes(suspects, Set.of(), Set.of(), Set.of()));
      var patience = Deadline.after(environment, Timeouts.DEFAULT.late());
      while (!patience.hasPassed() && inspectAll().anyMatch(it -> it.getTailsReadMicros() == 0)) {
        environment.sleep(EACH_BATCH.interval());
      }
    }
  }

  private Stream<InspectReply> inspectAll() {
    var request = InspectRequest.getDefaultInstance();
    Duration timeout = Timeouts.DEFAULT.giveUp();
    return servers.stream()
        .map(it -> network.call(it.address(), HostingGrpc.getInspectMethod(), request, timeout))
        .map(CompletableFuture::join);
  }

  private void write(SampleRequests requests, Script script) throws InterruptedException {
    for (int batch = 0; batch < script.batches(); batch++) {
      requests.add(BATCH_ROWS, script.valueBytes());
      environment.sleep(EACH_BATCH.interval().multipliedBy(3));
    }
  }

  private void startCoordinator() {
    Address address = COORDINATORS.get(coordinators.size());
    String name = "coordinator-" + address.port();
    coordinators.add(
        Coordinator.start(
            CoordinatorSettings.of(name, name, address).withShortTailBytes(0),
            environment,
            network.connect(),
            storage));
  }

  private MemoryStorage slowStorage() {
    MemoryStorage slow = storage.connect(environment);
    slow.inject(SLOW_READS);
    return slow;
  }

  private String startServer(String name, MemoryStorage own) {
    var settings =
        ServerSettings.of(new ServerIdentity(name, name, new Address(name, 1)), COORDINATORS)
            .withHeap(HEAP_BYTES)
            .withAhead(EACH_BATCH);
    servers.add(StorageServer.start(settings, environment, network.connect(), own));
    return name;
  }
}
