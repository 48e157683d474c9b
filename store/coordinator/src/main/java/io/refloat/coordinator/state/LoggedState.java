package io.refloat.coordinator.state;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * What work that was {@linkplain io.refloat.procedure.Engine#postAhead posted ahead} may rely on:
 * the few facts that it needs, as they will be once the {@code unapplied} changes are in the state.
 */
public final class LoggedState {
  private final ClusterState state;
  private final Set<IncarnationId> died = new HashSet<>();
  private final Set<IncarnationId> fenced = new HashSet<>();
  private final Set<IncarnationId> revised = new HashSet<>();
  private long lastEpoch;

  public LoggedState(ClusterState state, Collection<ClusterChange> unapplied) {
    this.state = state;
    lastEpoch = state.counters().epoch();
    unapplied.forEach(this::note);
  }

  private void note(ClusterChange change) {
    if (change instanceof ClusterChange.ShardsAssigned assigned) {
      revised.add(assigned.server());
      lastEpoch += assigned.shards().size();
    } else if (change instanceof ClusterChange.ServerDied death && !death.crashed()) {
      died.add(death.server());
    } else if (change instanceof ClusterChange.LogBequeathed log) {
      fenced.add(log.server());
      revised.add(log.server());
    } else if (!(change instanceof ClusterChange.HistoryRecorded)) {
      throw new IllegalStateException(change + " must not be logged ahead of the state");
    }
  }

  public boolean isLiving(IncarnationId server) {
    return state.servers().isLiving(server) && !died.contains(server);
  }

  /** Whether it is dead, and no record says yet what its log holds. */
  public boolean needsFence(IncarnationId server) {
    return !fenced.contains(server)
        && (died.contains(server)
            || state.servers().recoveryOf(server).filter(RecoveryState::needsLog).isPresent());
  }

  /** Whether {@link ClusterState#revisionOf} the server will be that. */
  public boolean isAtRevision(IncarnationId server, long revision) {
    return !revised.contains(server) && state.revisionOf(server) == revision;
  }

  /** Whether the state has every change to the server's shards, but for their being orphaned. */
  public boolean showsShardsOn(IncarnationId server) {
    return !revised.contains(server);
  }

  /** The one that the next shard to be assigned gets. */
  public long nextEpoch() {
    return lastEpoch + 1;
  }
}
