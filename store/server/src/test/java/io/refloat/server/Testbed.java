package io.refloat.server;

import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.table.FamilySchema;
import io.refloat.protocol.table.KeyRange;
import io.refloat.protocol.table.TableSchema;
import io.refloat.server.maintenance.FlushThresholds;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.FencedLog;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Real servers over storage in memory, in virtual time, with the test as their coordinator. */
final class Testbed {

  static final TableSchema TABLE =
      TableSchema.newBuilder()
          .setId(1)
          .setName("t")
          .setVersion(1)
          .addFamilies(FamilySchema.newBuilder().setId(1).setName("f").setMaxVersions(1))
          .addFamilies(FamilySchema.newBuilder().setId(2).setName("g").setMaxVersions(1))
          .build();
  static final long PLENTY = 64 << 20;
  static final Duration NEVER = Duration.ofDays(1);

  private static final int SEEDS = 10;

  final Simulation simulation;
  final MemoryStorage storage;
  final ScriptedCoordinator coordinator;
  final Changes changes = new Changes();
  final List<DeadLog> deadLogs = new ArrayList<>();
  private long lastEpoch;

  Testbed(Simulation simulation) {
    this.simulation = simulation;
    storage = new MemoryStorage(simulation.driver());
    coordinator =
        new ScriptedCoordinator(
            simulation.node("coordinator").network(), new Address("coordinator", 1));
  }

  /** Runs {@code script} under several schedules. */
  static void run(Script script) {
    run(SEEDS, script);
  }

  static void run(int seeds, Script script) {
    for (int seed = 1; seed <= seeds; seed++) {
      Simulation.run(seed, simulation -> script.run(new Testbed(simulation)));
    }
  }

  /** The same, starting from a server named "a" that hosts one empty shard. */
  static void runWithShard(ShardScript script) {
    runWithShard(SEEDS, script);
  }

  static void runWithShard(int seeds, ShardScript script) {
    run(
        seeds,
        bed -> {
          TestServer server = bed.server("a");
          script.run(bed, server, bed.newShardOn(server));
        });
  }

  static UnaryOperator<ServerSettings> flushingAt(long memory, long log, long shard, Duration age) {
    return settings -> settings.withFlush(new FlushThresholds(memory, log, shard, age));
  }

  TestServer server(String name) throws Exception {
    return server(name, UnaryOperator.identity());
  }

  /** Starts a server and waits until it has joined. */
  TestServer server(String name, UnaryOperator<ServerSettings> tuning) throws Exception {
    return server(name, tuning, UnaryOperator.identity());
  }

  /** The same, with {@code wrap} around its storage. */
  TestServer server(
      String name, UnaryOperator<ServerSettings> tuning, UnaryOperator<SharedStorage> wrap)
      throws Exception {
    long before = coordinator.incarnationOf(name);
    SimulatedNode node = simulation.node(name);
    MemoryStorage client = storage.connect(node);
    client.inject(Faults.random(node, Duration.ofMillis(1), 0));
    var identity = new ServerIdentity(name, "rack", new Address(name, 1));
    ServerSettings settings =
        tuning.apply(ServerSettings.of(identity, List.of(coordinator.address)).withHeap(1 << 30));
    StorageServer server =
        node.call(() -> StorageServer.start(settings, node, node.network(), wrap.apply(client)));
    await(name + " has joined", () -> coordinator.incarnationOf(name) > before);
    return new TestServer(this, node, client, server);
  }

  /** A new, empty shard that is open nowhere. */
  ShardRecord newShard(long tableId, KeyRange range) {
    var shard = new ShardRecord(coordinator.shards.size() + 1, tableId, range);
    coordinator.shards.put(shard.id, shard);
    return shard;
  }

  ShardRecord newShard() {
    return newShard(TABLE.getId(), KeyRange.getDefaultInstance());
  }

  ShardRecord newShardOn(TestServer server) {
    ShardRecord shard = assign(newShard(), server);
    server.obey(shard.open());
    return shard;
  }

  /** Gives the shard a new epoch, but tells the server nothing. */
  ShardRecord assign(ShardRecord shard, TestServer server) {
    shard.begin(++lastEpoch, server.incarnation());
    return shard;
  }

  void move(ShardRecord shard, TestServer from, TestServer to) {
    from.obey(shard.close());
    to.obey(assign(shard, to).open());
  }

  /** Fences an incarnation and reopens its shards, all on {@code heir}. */
  void recover(long dead, TestServer heir) {
    for (ShardRecord shard : orphan(dead)) {
      heir.obey(assign(shard, heir).open());
    }
  }

  /** Returns the orphans. Every later command describes the log in which they have bequests. */
  List<ShardRecord> orphan(long dead) {
    List<ShardRecord> orphans =
        coordinator.shards.values().stream()
            .filter(shard -> shard.owner == dead)
            .sorted(Comparator.comparingLong(shard -> shard.epoch))
            .toList();
    deadLogs.add(bequeath(dead));
    return orphans;
  }

  /** Fences an incarnation and gives each of its shards a bequest. Returns what heirs are told. */
  DeadLog bequeath(long dead, TestServer... splitters) {
    for (ShardRecord shard : coordinator.shards.values()) {
      if (shard.owner == dead) {
        shard.orphan(dead);
      }
    }
    DeadLog.Builder log = describe(dead, fence(dead));
    for (TestServer splitter : splitters) {
      log.addSplittersBuilder()
          .setIncarnation(splitter.incarnation())
          .setAddress(splitter.server().address().toString());
    }
    return log.build();
  }

  static DeadLog.Builder describe(long dead, FencedLog fenced) {
    var log = DeadLog.newBuilder().setIncarnation(dead);
    for (FencedLog.Span span : fenced.spans()) {
      log.addTailBuilder()
          .setFirstEntry(span.first())
          .setEndEntry(span.end())
          .setBytes(span.bytes());
    }
    return log;
  }

  FencedLog fence(long incarnation) {
    return storage.fenceLog(new StoragePath(StorageLayout.serverLog(incarnation)));
  }

  List<StoragePath> stored(String prefix) {
    return storage.list(prefix, "", 100_000);
  }

  void sleep(Duration time) throws InterruptedException {
    simulation.driver().sleep(time);
  }

  void await(String what, BooleanSupplier condition) throws InterruptedException {
    simulation.await(what, Duration.ofSeconds(30), condition);
  }

  /** Holds up every call of one kind, on names that begin with a prefix, until it is opened. */
  static final class Gate implements Faults {
    private final Call kind;
    private final String prefix;
    private final CountDownLatch opened = new CountDownLatch(1);
    private int held;

    Gate(Call kind, String prefix) {
      this.kind = kind;
      this.prefix = prefix;
    }

    @Override
    public Fate fateOf(Call call, String name) throws InterruptedException {
      if (call == kind && name.startsWith(prefix)) {
        held++;
        opened.await();
      }
      return Fate.PROMPT;
    }

    boolean isHolding() {
      return held > 0;
    }

    int held() {
      return held;
    }

    void open() {
      opened.countDown();
    }
  }

  interface ShardScript {
    void run(Testbed bed, TestServer server, ShardRecord shard) throws Exception;
  }

  interface Script {
    void run(Testbed bed) throws Exception;
  }
}
