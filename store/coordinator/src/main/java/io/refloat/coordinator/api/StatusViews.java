package io.refloat.coordinator.api;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.operations.Refusal;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FileTotals;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ListShardSizesReply;
import io.refloat.protocol.admin.ListTablesReply;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.QuarantinedShard;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.ShardSize;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageSpace;
import java.util.List;

/** What operators are shown. None of it looks at more than a page of shards. */
final class StatusViews {
  /** The name of a shard's lock holds a key, which may have kilobytes. */
  private static final int RESOURCE_SHOWN = 300;

  private static final int MOST_QUARANTINED_LISTED = 100;

  private static final int SHARDS_PER_PAGE = 2_000;

  private StatusViews() {}

  static ListTablesReply tables(
      ClusterState state, String only, ReportedLoads loads, FailureDetector detector) {
    var availability = Availability.of(state, detector);
    var reply = ListTablesReply.newBuilder().setTimeMicros(state.time().micros());
    for (TableState table : state.tables()) {
      if (table.stage() == TableState.Stage.SERVING
          && (only.isEmpty() || only.equals(table.schema().name()))) {
        reply
            .addTablesBuilder()
            .setOfflineShards(availability.offlineShardsOf(table))
            .setSchema(StateWire.schema(table.schema()))
            .setShards(table.shards().size())
            .setRequestsPerSecond(loads.ranking().rateOf(table.id()))
            .setStoredBytes(table.files().bytes());
      }
    }
    return reply.build();
  }

  static ListShardSizesReply shardSizes(
      ClusterState state, TableState table, RowKey from, ReportedLoads loads) {
    var reply = ListShardSizesReply.newBuilder();
    for (ShardId id : table.shardsFrom(from)) {
      ShardState shard = state.shard(id);
      if (reply.getShardsCount() == SHARDS_PER_PAGE) {
        return reply.setNextKey(ByteString.copyFrom(shard.range().start().bytes())).build();
      }
      reply.addShards(size(state, shard, loads));
    }
    return reply.build();
  }

  static ShardSize size(ClusterState state, ShardState shard, ReportedLoads loads) {
    return ShardSize.newBuilder()
        .setShardId(shard.id().value())
        .setFiles(shard.contents().files().size())
        .setStoredBytes(state.storedBytesOf(shard))
        .setUnflushedBytes(loads.unflushedBytesOf(shard.server(), shard.id()))
        .setRequestsPerSecond((int) loads.rateOf(shard))
        .build();
  }

  static ClusterStatus status(
      View<ClusterState> view,
      long generation,
      SharedStorage storage,
      ReportedLoads loads,
      FailureDetector detector) {
    StorageSpace space = storage.space();
    ClusterState state = view.state();
    var availability = Availability.of(state, detector);
    List<TableState> serving =
        state.tables().stream().filter(table -> table.stage() == TableState.Stage.SERVING).toList();
    var status =
        ClusterStatus.newBuilder()
            .setClusterId(storage.clusterId())
            .setClusterVersion(state.version().active().number())
            .setStorageFull(space.isFull())
            .setStorageDetail(space.detail())
            .setReportedLosses(state.history().openLosses().size())
            .setGeneration(generation)
            .setShards(serving.stream().mapToInt(table -> table.shards().size()).sum())
            .setOfflineShards(availability.offlineShards())
            .setUnconfirmedShards(availability.unconfirmedShards())
            .setQuarantinedShards(state.quarantined().size())
            .setRunningOperations(view.running())
            .setQueuedOperations(view.queued());
    state
        .servers()
        .latest()
        .forEach(server -> status.addServers(server(availability, server, loads)));
    addSizes(status, serving);
    state.quarantined().stream()
        .limit(MOST_QUARANTINED_LISTED)
        .forEach(id -> status.addQuarantined(quarantined(state, state.shard(id))));
    state.servers().recoveries().forEach(it -> status.addRecoveries(recovery(it)));
    return status.build();
  }

  private static Recovery recovery(RecoveryState recovery) {
    return Recovery.newBuilder()
        .setServer(recovery.server())
        .setIncarnation(recovery.incarnation().value())
        .setCause(recovery.cause())
        .setShards(recovery.orphans().size())
        .setLogBytes(recovery.logBytes())
        .setDetectedMicros(recovery.times().detected())
        .setFencedMicros(recovery.times().fenced())
        .setOpenedMicros(recovery.times().opened())
        .build();
  }

  private static void addSizes(ClusterStatus.Builder status, List<TableState> tables) {
    List<FileTotals> files = tables.stream().map(TableState::files).toList();
    status
        .setStoredBytes(files.stream().mapToLong(FileTotals::bytes).sum())
        .setFiles(files.stream().mapToLong(FileTotals::references).sum())
        .setMostFilesPerShard(files.stream().mapToInt(FileTotals::mostOfOneShard).max().orElse(0))
        .setUnflushedBytes(
            status.getServersList().stream().mapToLong(ServerStatus::getUnflushedBytes).sum());
  }

  static Operation operation(ProcedureStatus status) {
    var operation =
        Operation.newBuilder()
            .setId(status.id().value())
            .setParentId(status.parent().map(ProcedureId::value).orElse(0L))
            .setKind(status.kind())
            .setDescription(status.description())
            .setState(stateOf(status))
            .setStep(status.step())
            .setCommitted(status.committed())
            .setReason(status.reason())
            .setSubmitter(status.submitter())
            .setSubmittedMicros(status.submittedMicros())
            .setDeadlineMicros(status.deadlineMicros())
            .setEndedMicros(status.endedMicros());
    Refusal.inReasonInTurn(status.reason())
        .ifPresent(
            it ->
                operation
                    .setReason(it.message())
                    .setObstacle(Operation.Obstacle.valueOf(it.kind().name())));
    if (!status.ended()) {
      operation
          .getStepsBuilder()
          .addAllNames(status.steps().names())
          .setCurrent(status.steps().current())
          .setCommit(status.steps().commit());
    }
    status.children().forEach(child -> operation.addChildIds(child.value()));
    for (ProcedureStatus.Blocker blocker : status.blockers()) {
      operation
          .addBlockersBuilder()
          .setResource(Ascii.truncate(blocker.resource().toString(), RESOURCE_SHOWN, "..."))
          .setOperationId(blocker.procedure().value())
          .setHolds(blocker.holds());
    }
    return operation.build();
  }

  private static QuarantinedShard quarantined(ClusterState state, ShardState shard) {
    return QuarantinedShard.newBuilder()
        .setId(shard.id().value())
        .setTable(state.table(shard.table()).name())
        .setStart(ByteString.copyFrom(shard.range().start().bytes()))
        .setDeaths(shard.assignment().crashes().inARow())
        .build();
  }

  private static ServerStatus server(
      Availability availability, ServerState server, ReportedLoads loads) {
    ClusterState state = availability.state();
    return ServerStatus.newBuilder()
        .setName(server.name())
        .setRack(server.rack())
        .setAddress(server.address().toString())
        .setIncarnation(server.incarnation().value())
        .setShards(state.shardsOn(server.incarnation()).size())
        .setUnflushedBytes(loads.unflushedBytesOf(server.incarnation()))
        .setRequestsPerSecond(loads.rateOf(server.incarnation()))
        .setSilent(availability.silent().contains(server.incarnation()))
        .setDrained(state.directives().isDrained(server.name()))
        .setState(
            switch (server.stage()) {
              case JOINING -> ServerStatus.State.JOINING;
              case LIVE -> ServerStatus.State.LIVE;
              case DEAD -> ServerStatus.State.DEAD;
            })
        .build();
  }

  private static Operation.State stateOf(ProcedureStatus status) {
    return switch (status.state()) {
      case QUEUED -> Operation.State.QUEUED;
      case RUNNING -> Operation.State.RUNNING;
      case ROLLING_BACK -> Operation.State.ROLLING_BACK;
      case STUCK -> Operation.State.STUCK;
      case COMPLETED -> Operation.State.COMPLETED;
      case ROLLED_BACK -> Operation.State.ROLLED_BACK;
    };
  }
}
