package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Drain;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Empties a server, which then gets no shards until it is restarted or undrained. Like any other
 * procedure it only says what it wants. The moves are operations of their own, each with the lock
 * of one shard, so a drain holds no table's lock and waits for none.
 */
public record DrainServer(String server) implements Refusable {
  @Override
  public List<Lock> locks(ClusterState state) {
    return Locks.drain(server);
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("keep shards off it", this::begin, this::bringShardsBack)
        .commit("wait for its shards to move away", this::awaitEmpty);
  }

  /** Its lock does not keep the other servers from being drained since the check. */
  private Next begin(Step<ClusterState, ClusterChange, Effect> step) {
    return step.state().directives().isDrained(server)
        ? step.done()
        : check(step.change(new ClusterChange.DrainBegun(server, step.id().value())));
  }

  /** A server that an earlier operation had drained stays so. */
  private Next bringShardsBack(Step<ClusterState, ClusterChange, Effect> step) {
    Optional<Drain> own =
        step.state().directives().drainOf(server).filter(it -> it.operation() == step.id().value());
    if (own.isPresent() && !own.get().undoing()) {
      step.change(new ClusterChange.DrainReversed(server));
    }
    return step.until(own.isEmpty(), new Drain.Key(server));
  }

  private Next awaitEmpty(Step<ClusterState, ClusterChange, Effect> step) {
    ClusterState state = step.state();
    Optional<Drain> drain = state.directives().drainOf(server);
    if (drain.isEmpty()) {
      return step.fail("server '" + server + "' was restarted meanwhile");
    }
    Stream<ShardId> onIt =
        state.servers().named(server).stream()
            .flatMap(it -> state.shardsOn(it.incarnation()).stream());
    Stream<ShardId> underWay =
        drain.get().shards().stream()
            .filter(id -> state.findShard(id).filter(ShardState::isMissed).isPresent());
    return Stream.concat(onIt, underWay)
        .findFirst()
        .map(shard -> step.waitForAny(List.of(shard, new Drain.Key(server))))
        .orElseGet(step::done);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    boolean isLast =
        state.servers().latest().stream()
            .filter(
                other -> other.stage() == ServerState.Stage.LIVE && !other.name().equals(server))
            .allMatch(other -> state.directives().isDrained(other.name()));
    return Refusal.unlessServerLives(state, server)
        .or(
            () ->
                Refusal.when(
                    isLast,
                    Refusal.Kind.INVALID,
                    "no other server could take the shards of '" + server + "'"));
  }

  @Override
  public String kind() {
    return "drain_server";
  }

  @Override
  public String description() {
    return "drain " + server;
  }
}
