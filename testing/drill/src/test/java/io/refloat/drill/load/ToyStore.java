package io.refloat.drill.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelReply;
import io.refloat.protocol.admin.ListOperationsReply;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster in one simulated process, written from the protocol's comments alone. It is
 * plainly right unless given a {@link Flaw}, so it can show both that the checks raise no false
 * alarm and that each can fail.
 */
final class ToyStore {
  static final Address COORDINATOR = new Address("toy", 100);

  private static final int PAGE_ROWS = 7;
  private static final Refusal NOT_SERVING = refusal(Refusal.Reason.NOT_SERVING);

  private final SimulatedNode node;
  private final @Nullable Flaw flaw;
  private final ToyCoordinator coordinator = new ToyCoordinator(this::strikes);
  private final Map<List<Long>, Outcome> remembered = new HashMap<>();

  private ToyStore(SimulatedNode node, @Nullable Flaw flaw) {
    this.node = node;
    this.flaw = flaw;
  }

  static void start(SimulatedNode node, @Nullable Flaw flaw) {
    var store = new ToyStore(node, flaw);
    node.network().listen(COORDINATOR, store.adminRoutes());
    ToyCoordinator.SERVERS.forEach(
        it -> node.network().listen(addressOf(it), store.dataRoutes(it)));
  }

  static Address addressOf(String server) {
    return new Address("toy", ToyCoordinator.SERVERS.indexOf(server) + 1);
  }

  private boolean strikes(Flaw here) {
    return here == flaw && node.random().nextInt(10) == 0;
  }

  private Routes adminRoutes() {
    var active = LocateReply.newBuilder().setActive(true).setGeneration(1).build();
    return new Routes()
        .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(active))
        .addBlocking(AdminGrpc.getWatchMapMethod(), node, this::watch)
        .add(AdminGrpc.getListTablesMethod(), _ -> completedFuture(coordinator.list()))
        .add(AdminGrpc.getGetStatusMethod(), _ -> completedFuture(ToyCoordinator.status()))
        .add(AdminGrpc.getCancelMethod(), _ -> completedFuture(CancelReply.getDefaultInstance()))
        .add(
            AdminGrpc.getListOperationsMethod(),
            _ -> completedFuture(ListOperationsReply.getDefaultInstance()))
        .add(
            AdminGrpc.getSubmitMethod(),
            it -> completedFuture(SubmitReply.newBuilder().setId(coordinator.submit(it)).build()))
        .addBlocking(AdminGrpc.getGetOperationMethod(), node, it -> operation(it.getId()));
  }

  private Operation operation(long id) throws InterruptedException {
    Operation operation = coordinator.operations.get((int) id - 1);
    node.sleep(Duration.ofSeconds(operation.getState() == Operation.State.RUNNING ? 1 : 0));
    return operation;
  }

  private WatchMapReply watch(WatchMapRequest request) throws InterruptedException {
    for (int waited = 0;
        waited < request.getWaitMillis() && request.getKnownVersion() == coordinator.version;
        waited += 20) {
      node.sleep(Duration.ofMillis(20));
    }
    return coordinator.map(request.getTable());
  }

  private Routes dataRoutes(String server) {
    return new Routes()
        .add(DataGrpc.getWriteMethod(), it -> completedFuture(write(server, it)))
        .add(DataGrpc.getReadMethod(), it -> completedFuture(read(server, it)))
        .add(DataGrpc.getScanMethod(), it -> completedFuture(scan(server, it)));
  }

  private Optional<ToyTable> serving(String server, long shardId, ByteString row) {
    return coordinator.tables.values().stream()
        .filter(
            table -> {
              var shard = table.shards.floorEntry(row.toStringUtf8()).getValue();
              return shard.getShardId() == shardId
                  && (shard.getIncarnation() == addressOf(server).port()
                      || strikes(Flaw.OLD_OWNER_KEEPS_WRITING));
            })
        .findFirst();
  }

  private WriteReply write(String server, WriteRequest request) {
    var reply = WriteReply.newBuilder();
    for (Change change : request.getChangesList()) {
      Optional<ToyTable> table = serving(server, change.getShardId(), change.getRow());
      if (table.isEmpty()) {
        reply.addOutcomes(Outcome.newBuilder().setRefusal(NOT_SERVING));
      } else if (change.getMutations(0).hasIncrement() && strikes(Flaw.CALLS_A_WRITE_INVALID)) {
        reply.addOutcomes(Outcome.newBuilder().setRefusal(refusal(Refusal.Reason.INVALID)));
      } else {
        List<Long> name = List.of(request.getClientId(), change.getNumber());
        reply.addOutcomes(remembered.computeIfAbsent(name, _ -> table.get().write(change)));
      }
    }
    return reply.build();
  }

  private ReadReply read(String server, ReadRequest request) {
    var reply = ReadReply.newBuilder();
    for (Get get : request.getGetsList()) {
      if (strikes(Flaw.REFUSES_A_GET_ON_FULL_DISKS)) {
        reply.addResults(Got.newBuilder().setRefusal(refusal(Refusal.Reason.STORAGE_FULL)));
        continue;
      }
      reply.addResults(
          serving(server, get.getShardId(), get.getRow())
              .map(table -> Got.newBuilder().setRow(table.read(get.getRow())))
              .orElseGet(() -> Got.newBuilder().setRefusal(NOT_SERVING)));
    }
    return reply.build();
  }

  private ScanReply scan(String server, ScanRequest request) {
    return serving(server, request.getShardId(), request.getRange().getStart())
        .map(table -> page(table, request))
        .orElseGet(() -> ScanReply.newBuilder().setRefusal(NOT_SERVING))
        .build();
  }

  private ScanReply.Builder page(ToyTable table, ScanRequest request) {
    String start = request.getRange().getStart().toStringUtf8();
    String end =
        request.getRange().getEnd().isEmpty() ? "~" : request.getRange().getEnd().toStringUtf8();
    String shardEnd = table.shards.higherKey(start);
    String stop = shardEnd != null && shardEnd.compareTo(end) < 0 ? shardEnd : end;
    int limit = request.getMaxRows() == 0 ? PAGE_ROWS : Math.min(request.getMaxRows(), PAGE_ROWS);
    var reply = ScanReply.newBuilder();
    String previous = start;
    for (String key : table.rows.subMap(start, stop).keySet()) {
      if (reply.getRowsCount() == limit) {
        stop = strikes(Flaw.SCAN_REPEATS_A_ROW) ? previous : key;
        break;
      }
      if (!strikes(Flaw.SCAN_SKIPS_A_ROW)) {
        reply.addRows(table.read(ByteString.copyFromUtf8(key)));
      }
      previous = key;
    }
    return stop.equals(end) ? reply : reply.setResumeAt(ByteString.copyFromUtf8(stop));
  }

  private static Refusal refusal(Refusal.Reason reason) {
    return Refusal.newBuilder().setReason(reason).build();
  }
}
