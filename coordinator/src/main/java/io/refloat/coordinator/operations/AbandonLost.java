package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Loss;
import io.refloat.coordinator.state.LossIndex;
import io.refloat.coordinator.state.Recovery;
import io.refloat.coordinator.state.Shard;
import io.refloat.coordinator.state.ShardId;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Step;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Goes on without files and logs that shared storage has lost. This is the only way in which an
 * acknowledged write is ever given up, and only an operator asks for it.
 *
 * <p>It locks no table or shard, because an operation that waits for a shard which cannot open
 * would hold that lock for ever. Like a recovery, it changes no shard's goal.
 *
 * @param shards those that suffered, once they have been relieved of the losses
 */
public record AbandonLost(List<Loss> losses, List<ShardId> shards) implements Refusable {
  public AbandonLost(List<Loss> losses) {
    this(losses, List.of());
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Resource.named("lost data").shared());
  }

  @Override
  public Plan<ClusterState, Change, Effect> plan() {
    return Plan.<ClusterState, Change, Effect>begin()
        .step("check", this::check, Step::done)
        .commit("end the logs where they are lost", this::cutLogs)
        .then("fence what is left of the others", this::salvageLogs)
        .then("take the files from their shards", this::relieveShards)
        .then("wait for the shards to open", this::awaitShards);
  }

  private Next cutLogs(Step<ClusterState, Change, Effect> step) {
    for (Loss loss : losses) {
      if (loss.kind() == Loss.Kind.LOG) {
        step.change(new Change.TailCut(loss.server(), loss.fromEntry()));
      }
    }
    return step.done();
  }

  /** Only storage can tell where a log ends that could not be fenced. */
  private Next salvageLogs(Step<ClusterState, Change, Effect> step) {
    return ofKind(losses, Loss.Kind.LOG)
        .map(Loss::server)
        .filter(it -> step.state().servers().recoveryOf(it).filter(Recovery::needsLog).isPresent())
        .findFirst()
        .map(server -> step.send(new Effect.SalvageLog(server)).waitFor(server))
        .orElseGet(step::done);
  }

  /** A server that has a shard knows its old contents, so the shard is closed and opened anew. */
  private Next relieveShards(Step<ClusterState, Change, Effect> step) {
    var index = new LossIndex(losses);
    List<Shard> hit =
        step.state().shards().stream()
            .filter(shard -> !index.hitsOn(shard).isEmpty())
            .sorted(Comparator.comparing(Shard::id))
            .toList();
    for (Shard shard : hit) {
      List<Loss> own = index.hitsOn(shard).stream().map(LossIndex.Hit::loss).toList();
      step.change(
          new Change.ContentsLost(
              shard.id(),
              ofKind(own, Loss.Kind.SORTED_FILE).map(Loss::path).toList(),
              ofKind(own, Loss.Kind.RUNS).map(Loss::server).distinct().toList()));
      if (shard.phase() == Phase.OPENING || shard.phase() == Phase.OPEN) {
        step.change(new Change.ShardsAdvanced(Change.Advance.CLOSING, List.of(shard.id())));
      }
    }
    return step.remember(new AbandonLost(losses, hit.stream().map(Shard::id).toList())).done();
  }

  private static Stream<Loss> ofKind(List<Loss> losses, Loss.Kind kind) {
    return losses.stream().filter(loss -> loss.kind() == kind);
  }

  private Next awaitShards(Step<ClusterState, Change, Effect> step) {
    return shards.stream()
        .filter(id -> step.state().findShard(id).filter(Shard::isMissed).isPresent())
        .findFirst()
        .map(step::waitFor)
        .orElseGet(step::done);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.when(
        losses.isEmpty(), Refusal.Kind.INVALID, "none of that is both lost and needed by a shard");
  }

  @Override
  public String kind() {
    return "abandon_lost";
  }

  @Override
  public String description() {
    List<String> paths = losses.stream().limit(3).map(Loss::path).toList();
    int more = losses.size() - paths.size();
    return "go on without "
        + (paths.isEmpty() ? "nothing" : String.join(", ", paths))
        + (more > 0 ? " and " + more + " more" : "");
  }
}
