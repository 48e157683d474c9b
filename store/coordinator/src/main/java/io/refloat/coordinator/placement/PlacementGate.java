package io.refloat.coordinator.placement;

import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Knows which servers may be given shards. After a takeover, or a time with no server at all, it
 * holds back until the servers have gathered, or else the first to return would get every shard.
 */
public final class PlacementGate {
  private final FailureDetector detector;
  private final CompletableFuture<?> rollCall;
  private final BooleanSupplier isShut;

  /** How long to wait for one more server after the latest has come. */
  private final Duration stragglers;

  private boolean gathering = true;
  private Set<IncarnationId> veterans = Set.of();
  private int mostPresent;
  private long lastArrivalNanos;

  public PlacementGate(
      FailureDetector detector,
      Timeouts timeouts,
      CompletableFuture<?> rollCall,
      BooleanSupplier isShut) {
    this.rollCall = rollCall;
    this.isShut = isShut;
    this.stragglers = timeouts.stall();
    this.detector = detector;
  }

  /** Completes once the servers have said what earlier coordinators gave them. */
  public CompletableFuture<?> rollCall() {
    return rollCall;
  }

  /** Whether no shard at all may be assigned, as before the end of the roll call. */
  public boolean isShut() {
    return isShut.getAsBoolean();
  }

  /** Whether it is no candidate for being slow, which will not pass in a moment. */
  public boolean isShunned(ServerState server) {
    return detector.isSlow(server.incarnation());
  }

  /** Whether it is there, candidate or not, so that its shards will need no heirs. */
  public boolean isPresent(ServerState server) {
    return detector.isPresent(server.incarnation());
  }

  /** Those that answer, and are a last resort for being slow. */
  public List<ServerState> shunned(ClusterState state) {
    return state.servers().latest().stream().filter(it -> isShunned(it) && isPresent(it)).toList();
  }

  /** The servers among which to place shards, or none if it is better to wait. */
  public List<ServerState> candidates(ClusterState state, long nowNanos) {
    List<ServerState> present =
        state.servers().latest().stream()
            .filter(server -> detector.isResponsive(server.incarnation()))
            .toList();
    if (present.isEmpty()) {
      // The shunned are better than none, and waiting for others to gather would take seconds.
      present = shunned(state);
    }
    if (present.isEmpty()) {
      beginGathering(state);
    } else if (gathering) {
      if (present.size() > mostPresent) {
        mostPresent = present.size();
        lastArrivalNanos = nowNanos;
      }
      gathering =
          present.size() < state.servers().latest().size()
              && !areMostVeteransAmong(present)
              && nowNanos - lastArrivalNanos < stragglers.toNanos();
    }
    return gathering || isShut() ? List.of() : present;
  }

  private void beginGathering(ClusterState state) {
    gathering = true;
    mostPresent = 0;
    veterans =
        state.servers().latest().stream()
            .filter(server -> server.stage() == ServerState.Stage.LIVE)
            .map(ServerState::incarnation)
            .filter(server -> !state.shardsOn(server).isEmpty())
            .collect(Collectors.toSet());
  }

  /** Then the cluster has not restarted, and those who are missing are not about to return. */
  private boolean areMostVeteransAmong(List<ServerState> present) {
    long back = present.stream().filter(server -> veterans.contains(server.incarnation())).count();
    return back > 0 && 2 * back >= veterans.size();
  }
}
