package io.refloat.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.ClusterVersion;
import io.refloat.gateway.admin.TableAdminHandlers;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.gateway.calls.ResourceNames;
import io.refloat.gateway.data.ReadHandlers;
import io.refloat.gateway.data.WriteHandlers;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelReply;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetTimeReply;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.table.TableSchema;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Real gateways in virtual time, before a store of one shard that only notes what it applies. */
final class SimulatedGateways {
  private static final Address STORE = new Address("store", 1);

  /** The value of each put, "delete" for any other change, and "operation" for each of those. */
  final List<String> applied = new ArrayList<>();

  int mutationsApplied;

  /** For each change that has arrived, how far its caller's clock was said to be ahead. */
  final List<Long> aheadMicros = new ArrayList<>();

  /** The changes that the store refuses, as one does whose log has failed. */
  Predicate<String> refuses = _ -> false;

  /** For each change that has arrived, how long the store was told that it might take. */
  final List<Integer> timeoutsMillis = new ArrayList<>();

  /** Every copy that has arrived. */
  final List<Change> changes = new ArrayList<>();

  final List<SubmitRequest> submissions = new ArrayList<>();

  /** That of each operation. */
  final List<Long> deadlinesMillis = new ArrayList<>();

  /** Whether operations wait until one is {@link #cancelled}. */
  boolean holdsOperations;

  final CompletableFuture<Operation> cancelled = new CompletableFuture<>();

  /** How the store answers a scan. */
  Function<ScanRequest, ScanReply> scans = _ -> ScanReply.getDefaultInstance();

  private final Simulation simulation;
  private final Map<String, SimulatedNode> nodes = new HashMap<>();

  SimulatedGateways(Simulation simulation) {
    this.simulation = simulation;
    var active = LocateReply.newBuilder().setActive(true).setGeneration(1).build();
    var completed = Operation.newBuilder().setState(Operation.State.COMPLETED).build();
    Routes routes =
        new Routes()
            .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(active))
            .add(AdminGrpc.getSubmitMethod(), it -> completedFuture(submit(it)))
            .add(
                AdminGrpc.getGetStatusMethod(),
                _ ->
                    completedFuture(
                        ClusterStatus.newBuilder()
                            .setClusterVersion(ClusterVersion.NEWEST.number())
                            .build()))
            .add(
                AdminGrpc.getGetTimeMethod(),
                _ -> completedFuture(GetTimeReply.newBuilder().setMicros(1L << 40).build()))
            .add(AdminGrpc.getCancelMethod(), _ -> cancel())
            .add(
                AdminGrpc.getGetOperationMethod(),
                _ -> holdsOperations ? cancelled.copy() : completedFuture(completed))
            .add(
                AdminGrpc.getWatchMapMethod(),
                it -> it.getKnownVersion() < 1 ? completedFuture(map()) : new CompletableFuture<>())
            .add(
                DataGrpc.getReadMethod(),
                it ->
                    completedFuture(
                        ReadReply.newBuilder()
                            .addAllResults(
                                Collections.nCopies(it.getGetsCount(), Got.getDefaultInstance()))
                            .build()))
            .add(DataGrpc.getScanMethod(), it -> completedFuture(scans.apply(it)))
            .add(DataGrpc.getWriteMethod(), it -> completedFuture(write(it.getChangesList())));
    simulation.node(STORE.host()).network().listen(STORE, routes);
  }

  CallDispatcher add(String name, long memoryBytes) {
    SimulatedNode node = nodeOf(name);
    var client = RefloatClient.connect(List.of(STORE), DrillClients.OPTIONS, node.network(), node);
    var names = new ResourceNames(Optional.empty());
    var writes = new WriteHandlers(client, names, node.network().version(), node);
    var tables = new TableAdminHandlers(client, names);
    var calls = new CallDispatcher(client, memoryBytes, node);
    calls.addUnary(BigtableGrpc.getMutateRowMethod(), writes::mutateRow);
    calls.addStreaming(BigtableGrpc.getMutateRowsMethod(), writes::mutateRows);
    calls.addStreaming(BigtableGrpc.getReadRowsMethod(), new ReadHandlers(client, names)::readRows);
    calls.addUnary(BigtableTableAdminGrpc.getDeleteTableMethod(), tables::delete);
    return calls;
  }

  SimulatedNode nodeOf(String gateway) {
    return nodes.computeIfAbsent(gateway, simulation::node);
  }

  static Mutation set(String value) {
    var cell = Mutation.SetCell.newBuilder().setFamilyName("f");
    return Mutation.newBuilder().setSetCell(cell.setValue(ByteString.copyFromUtf8(value))).build();
  }

  /** A batch joins no such put with an earlier one. */
  static Mutation setAtServersTime(String value) {
    Mutation.Builder mutation = set(value).toBuilder();
    mutation.getSetCellBuilder().setTimestampMicros(-1);
    return mutation.build();
  }

  static HeldStream<?> begin(CallDispatcher gateway, Mutation mutation) {
    return begin(gateway, mutation, "client");
  }

  static HeldStream<?> begin(CallDispatcher gateway, Mutation mutation, String machine) {
    return begin(gateway, mutation, machine, new Metadata());
  }

  static HeldStream<?> begin(
      CallDispatcher gateway, Mutation mutation, String machine, Metadata headers) {
    return begin(gateway, mutation, HeldStream.connect(gateway, machine), headers);
  }

  static HeldStream<?> begin(
      CallDispatcher gateway, Mutation mutation, Attributes connection, Metadata headers) {
    var request =
        MutateRowRequest.newBuilder()
            .setTableName(GatewayCluster.resource("t"))
            .setRowKey(ByteString.copyFromUtf8("row"))
            .addMutations(mutation);
    return HeldStream.begin(
        gateway, BigtableGrpc.getMutateRowMethod(), request.build(), connection, headers);
  }

  private CompletableFuture<CancelReply> cancel() {
    cancelled.complete(Operation.newBuilder().setState(Operation.State.ROLLED_BACK).build());
    return completedFuture(CancelReply.getDefaultInstance());
  }

  private SubmitReply submit(SubmitRequest request) {
    submissions.add(request);
    deadlinesMillis.add(request.getDeadlineMillis());
    applied.add("operation");
    return SubmitReply.getDefaultInstance();
  }

  private WriteReply write(List<Change> arrived) {
    changes.addAll(arrived);
    var reply = WriteReply.newBuilder();
    for (Change change : arrived) {
      aheadMicros.add(change.getAuthorAheadMicros());
      timeoutsMillis.add(change.getTimeoutMillis());
      var first = change.getMutations(0);
      String what = first.hasPut() ? first.getPut().getValue().toStringUtf8() : "delete";
      Outcome.Builder outcome = reply.addOutcomesBuilder();
      if (refuses.test(what)) {
        outcome.getRefusalBuilder().setReason(Refusal.Reason.UNCERTAIN);
      } else if (change.getTimeoutMillis() == 1) {
        outcome.getRefusalBuilder().setReason(Refusal.Reason.OVERLOADED);
      } else {
        applied.add(what);
        mutationsApplied += change.getMutationsCount();
      }
    }
    return reply.build();
  }

  private static WatchMapReply map() {
    var page =
        MapPage.newBuilder()
            .addServers(ServerLocation.newBuilder().setIncarnation(1).setAddress(STORE.toString()))
            .addShards(
                ShardLocation.newBuilder().setIncarnation(1).setState(ShardLocation.State.OPEN));
    return WatchMapReply.newBuilder()
        .setSchema(TableSchema.newBuilder().setId(1).setName("t"))
        .setVersion(1)
        .addPages(MapPages.pack(page.build()))
        .build();
  }
}
