package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.VersionRecord;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionRange;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/**
 * Makes a cluster version the active one, for good. The nodes were asked just before this was
 * submitted. One of an older build that has started since is turned away like any that comes later.
 *
 * @param obstacle what that survey found in the way, or empty
 */
public record FinalizeUpgrade(ClusterVersion target, String obstacle) implements Refusable {
  /** As a coordinator that took over must see it, which the survey may have missed. */
  public FinalizeUpgrade under(VersionRange supported) {
    return !target.isAfter(supported.newest())
        ? this
        : new FinalizeUpgrade(target, "the active coordinator supports only " + supported);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Resource.named("cluster version").exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .commit("activate the version", this::activate)
        .then("tell every node", FinalizeUpgrade::announce);
  }

  private Next activate(Step<ClusterState, ClusterChange, Effect> step) {
    if (obstacle.isEmpty() && target.isAfter(step.state().version().active())) {
      step.change(new ClusterChange.VersionRecorded(new VersionRecord(target, false)));
    }
    return check(step);
  }

  private static Next announce(Step<ClusterState, ClusterChange, Effect> step) {
    VersionRecord version = step.state().version();
    return version.announced()
        ? step.done()
        : step.send(new Effect.AnnounceVersion(version.active())).waitFor(VersionRecord.KEY);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.when(
        !obstacle.isEmpty(),
        Refusal.Kind.INVALID,
        "cannot go to cluster version " + target + ": " + obstacle);
  }

  @Override
  public String kind() {
    return "finalize_upgrade";
  }

  @Override
  public String description() {
    return "finalize the upgrade to cluster version " + target;
  }
}
