package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.LoggedState;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.coordinator.state.RecoveryState.Stage;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Step;
import io.refloat.procedure.Transaction;
import java.util.List;

/**
 * Recovers one dead server. It locks nothing but that server, so no operator's procedure can hold
 * it up, and it waits for no other dead server. It opens nothing either: once the orphans refer to
 * their edits, each one's assignment does what that shard's goal asks for.
 */
public record RecoverServer(IncarnationId server, String name)
    implements Procedure<ClusterState, ClusterChange, Effect> {
  public static final String KIND = "recover_server";

  /** Declares dead a server that is not known to have crashed. */
  public static void declareDead(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      String cause) {
    declareDead(transaction, server, cause, false);
  }

  /**
   * The only way for a server to die. The death and its recovery are one record, and a death that
   * is noticed twice counts once.
   */
  public static void declareDead(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      IncarnationId server,
      String cause,
      boolean crashed) {
    if (new LoggedState(transaction.state(), transaction.unapplied()).isLiving(server)) {
      ServerState dead = transaction.state().servers().get(server);
      transaction.change(
          new ClusterChange.ServerDied(server, cause, transaction.wallMicros(), crashed));
      transaction.submit(new RecoverServer(server, dead.name()));
      // Its first step asks too, but cannot run until the death has been applied.
      transaction.send(new Effect.FenceLog(server));
    }
  }

  /** How many of its orphans a recovery still waits for. */
  public static int shardsMissing(ClusterState state, RecoveryState recovery) {
    return switch (recovery.stage()) {
      case FENCING -> recovery.orphans().size();
      case REOPENING -> (int) recovery.orphans().stream().filter(id -> isMissed(state, id)).count();
      case ENDED -> 0;
    };
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Resource.named("server " + server.value()).exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>forwardOnly()
        .then("fence its log", this::fenceLog)
        .then("wait for its shards to reopen", this::awaitOrphans);
  }

  private Next fenceLog(Step<ClusterState, ClusterChange, Effect> step) {
    return recovery(step).stage() == Stage.FENCING
        ? step.send(new Effect.FenceLog(server)).waitFor(server)
        : step.done();
  }

  private Next awaitOrphans(Step<ClusterState, ClusterChange, Effect> step) {
    for (ShardId id : recovery(step).orphans()) {
      if (isMissed(step.state(), id)) {

        return step.waitFor(id);
      }
    }
    return step.change(new ClusterChange.RecoveryEnded(server, step.wallMicros())).done();
  }

  private static boolean isMissed(ClusterState state, ShardId id) {
    return state.findShard(id).filter(ShardState::isMissed).isPresent();
  }

  private RecoveryState recovery(Step<ClusterState, ClusterChange, Effect> step) {
    return step.state().servers().recoveryOf(server).orElseThrow();
  }

  @Override
  public boolean urgent() {
    return true;
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public String description() {
    return "recover " + name + " (" + server + ")";
  }
}
