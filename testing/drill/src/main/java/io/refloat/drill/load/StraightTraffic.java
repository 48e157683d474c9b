package io.refloat.drill.load;

import io.grpc.MethodDescriptor;
import io.refloat.client.Cell;
import io.refloat.client.ShardInfo;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import io.refloat.drill.history.OwnerCheck;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.RowFormat.Shape;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Origin;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Selection;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.security.Proxies;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A client that never looks at the map again: it keeps writing and reading a few rows straight at
 * the server that had them, which is how a zombie is tempted. The same rows are written through the
 * real client too, so that whatever a deposed server remembers of them is stale.
 */
public final class StraightTraffic {
  private static final Origin FOR_ITSELF =
      Origin.newBuilder().setOnBehalfOf(Proxies.ITSELF).build();
  private static final Duration GAP = Duration.ofMillis(25);
  private static final Duration LOOK_GAP = Duration.ofMillis(200);

  /** Outlasts a pause of 90 s, so that the server wakes to a backlog that it could still answer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(100);

  private final Environment environment;
  private final Network network;
  private final ServerLocation server;
  private final List<Target> targets;
  private final Requests requests;
  private final Ledger ledger;
  private final long clientId;
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong replies = new AtomicLong();
  private final AtomicLong served = new AtomicLong();
  private final Queue<CompletableFuture<?>> waiting = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  /** What is sent straight. */
  enum Mix {
    READS,
    READS_AND_WRITES
  }

  /** A row, and the shard that held it at first. */
  record Target(long shardId, long row, OwnerCheck owners) {}

  StraightTraffic(
      Environment environment,
      Network network,
      ServerLocation server,
      List<Target> targets,
      Requests requests,
      Ledger ledger) {
    this.environment = environment;
    this.network = network;
    this.server = server;
    this.targets = targets;
    this.requests = requests;
    this.ledger = ledger;
    this.clientId = environment.random().nextLong();
  }

  /** How many requests have been sent straight to the server. */
  public long sent() {
    return sent.get();
  }

  /** How many of them it has replied to, if only to refuse. */
  public long replies() {
    return replies.get();
  }

  /** How many of them it has acknowledged, or answered with a row. */
  public long served() {
    return served.get();
  }

  /** Stops this traffic before the rest of the load, and abandons what is unanswered. */
  public void stop() {
    stopped = true;
  }

  void start(Crew crew, Mix mix, Supplier<List<ShardInfo>> map) {
    crew.start("straight", () -> send(crew, mix));
    crew.start(
        "straight-map",
        () -> {
          while (!stopped && !crew.isStopping()) {
            long asked = ledger.now();
            crew.insist(map).ifPresent(shards -> look(shards, new Window(asked, ledger.now())));
            crew.sleep(LOOK_GAP);
          }
        });
  }

  private void send(Crew crew, Mix mix) throws InterruptedException {
    for (long turn = 1; !stopped && !crew.isStopping(); turn++) {
      Target target = targets.get((int) (turn % targets.size()));
      get(target);
      if (mix == Mix.READS_AND_WRITES) {
        put(target, turn);
      }
      requests.put(target.row(), Shape.ONE_CELL, ledger.now());
      crew.sleep(GAP);
      requests.get(target.row(), ledger.now());
      waiting.removeIf(CompletableFuture::isDone);
    }
    waiting.forEach(call -> call.cancel(false));
  }

  private void look(List<ShardInfo> shards, Window asked) {
    for (ShardInfo shard : shards) {
      ServerLocation owner = shard.server();
      boolean elsewhere =
          shard.state() == ShardLocation.State.OPEN
              && owner != null
              && !owner.getAddress().equals(server.getAddress());
      for (Target target : targets) {
        if (Load.rowsOf(shard).contains(target.row())) {
          target.owners().saw(new OwnerCheck.Sighting(asked, shard.epoch(), elsewhere));
        }
      }
    }
  }

  /** Even a refusal counts as unknown, since the network may deliver a second copy. */
  private void put(Target target, long turn) {
    long row = target.row();
    long number = ledger.nextNumber(Shape.ONE_CELL);
    var put =
        Put.newBuilder()
            .setFamily(RowFormat.FAMILY)
            .setQualifier(RowFormat.QUALIFIER)
            .setValue(ledger.format.value(row, number));
    var change =
        Change.newBuilder()
            .setShardId(target.shardId())
            .setRow(RowFormat.key(row))
            .setNumber(turn)
            .setStamp(environment.wallMicros() / 1_000)
            .addMutations(Mutation.newBuilder().setPut(put));
    var request =
        WriteRequest.newBuilder()
            .setOrigin(FOR_ITSELF)
            .setClientId(clientId)
            .addChanges(change)
            .build();
    long invoked = ledger.now();
    ledger
        .record(
            call(DataGrpc.getWriteMethod(), request),
            (reply, _) -> {
              Outcome outcome = count(reply != null && !reply.getOutcomes(0).hasRefusal());
              return new Call(
                  Kind.PUT, row, number, Call.STRAIGHT, outcome, invoked, invoked, ledger.now());
            })
        .thenAccept(target.owners()::sent);
  }

  private void get(Target target) {
    long row = target.row();
    var get =
        Get.newBuilder()
            .setShardId(target.shardId())
            .setRow(RowFormat.key(row))
            .setSelection(Selection.newBuilder().setMaxVersions(RowFormat.VERSIONS));
    long invoked = ledger.now();
    ledger.record(
        call(
            DataGrpc.getReadMethod(),
            ReadRequest.newBuilder().setOrigin(FOR_ITSELF).addGets(get).build()),
        (reply, _) -> {
          Outcome outcome = count(reply != null && !reply.getResults(0).hasRefusal());
          List<Cell> cells = reply == null ? List.of() : cellsOf(reply.getResults(0));
          long value = ledger.format.read(row, cells, ledger.violations);
          return new Call(
              Kind.GET, row, value, Call.STRAIGHT, outcome, invoked, invoked, ledger.now());
        });
  }

  private <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
    sent.incrementAndGet();
    var reply = network.call(Address.parse(server.getAddress()), method, request, TIMEOUT);
    waiting.add(reply);
    reply.thenRun(replies::incrementAndGet);
    return reply;
  }

  private Outcome count(boolean wasServed) {
    served.addAndGet(wasServed ? 1 : 0);
    return wasServed ? Outcome.OK : Outcome.UNKNOWN;
  }

  private static List<Cell> cellsOf(Got got) {
    return got.getRow().getCellsList().stream()
        .map(
            it ->
                new Cell(it.getFamily(), it.getQualifier(), it.getTimestampMicros(), it.getValue()))
        .toList();
  }
}
