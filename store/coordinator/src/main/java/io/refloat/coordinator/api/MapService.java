package io.refloat.coordinator.api;

import com.google.common.primitives.Ints;
import io.refloat.coordinator.access.CallRules;
import io.refloat.coordinator.access.CallerRights;
import io.refloat.coordinator.assignment.Reassignment;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.recovery.ReceiptChecker;
import io.refloat.coordinator.shardmap.ShardMapPublisher;
import io.refloat.coordinator.shardmap.WatchSessions;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.admin.LogEnds;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.admin.WatchMapsReply;
import io.refloat.protocol.admin.WatchMapsRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Clients follow the shard map. Each hears of a change soon after it is durable, and is sent little
 * more than what changed, however far behind it is and whichever coordinator it asked before.
 */
public final class MapService {
  /** A watch takes about a quarter of this. */
  private static final int HEAP_BYTES_PER_WATCH = 2 << 10;

  private final ShardMapPublisher publisher;
  private final WatchSessions sessions;
  private final ReceiptChecker receipts;

  /** Even an idle client makes these calls, so their replies say when its clock is needed. */
  private final BooleanSupplier isAlone;

  public MapService(
      Engine<ClusterState, ClusterChange, Effect> engine,
      Environment environment,
      BooleanSupplier isAlone,
      ReceiptChecker receipts,
      CallerRights callers) {
    this.receipts = receipts;
    this.isAlone = isAlone;
    publisher = new ShardMapPublisher(engine, environment);
    sessions =
        new WatchSessions(
            (request, until) -> {
              OperationParser.name("table", request.getTable());
              return CallRules.whileReading(
                  callers.of(request.getOnBehalfOf()),
                  request.getTable(),
                  () -> publisher.watch(request, until));
            },
            environment,
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WATCH));
  }

  /** See {@link ShardMapPublisher#feedTablesOn}. */
  public void feedTablesOn(
      List<IncarnationId> lost, Transaction<ClusterState, ClusterChange, Effect> transaction) {
    publisher.feedTablesOn(lost, transaction);
  }

  /** See {@link ShardMapPublisher#reassigned}. Never blocks. */
  public void reassigned(List<Reassignment> durable) {
    publisher.reassigned(durable);
  }

  public CompletableFuture<WatchMapsReply> watchMany(WatchMapsRequest request) {
    return sessions
        .answer(request, AdminService.waitOf(request.getWaitMillis()))
        .thenApply(
            reply -> {
              publisher.sent(reply.getAnswersMap().values());
              return reply.toBuilder()
                  .setIsAlone(isAlone.getAsBoolean())
                  .setLogEnds(logEnds(request.hasFencesKnown(), request.getFencesKnown()))
                  .build();
            });
  }

  public CompletableFuture<WatchMapReply> watch(WatchMapRequest request) {
    OperationParser.name("table", request.getTable());
    return publisher
        .answer(request, AdminService.waitOf(request.getWaitMillis()))
        .thenApply(
            reply ->
                reply.toBuilder()
                    .setIsAlone(isAlone.getAsBoolean())
                    .setLogEnds(logEnds(request.hasFencesKnown(), request.getFencesKnown()))
                    .build());
  }

  /** A client that has had no map yet has been answered by no server, and needs none of them. */
  private LogEnds logEnds(boolean hasHadAMap, long fencesKnown) {
    return receipts.endsAfter(hasHadAMap ? fencesKnown : Long.MAX_VALUE);
  }
}
