package io.refloat.coordinator.api;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.shardmap.ShardMapPublisher;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Clients follow the shard map. Each hears of a change soon after it is durable, and is sent little
 * more than what changed, however far behind it is and whichever coordinator it asked before.
 */
public final class MapService {
  private final ShardMapPublisher publisher;

  public MapService(Engine<ClusterState, ClusterChange, Effect> engine, Environment environment) {
    publisher = new ShardMapPublisher(engine, environment);
  }

  public CompletableFuture<WatchMapReply> watch(WatchMapRequest request) {
    OperationParser.name("table", request.getTable());
    return publisher.answer(request, AdminService.waitOf(request.getWaitMillis()));
  }
}
