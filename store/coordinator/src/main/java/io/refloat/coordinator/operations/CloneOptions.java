package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.protocol.admin.SnapshotSource;
import java.util.Optional;

/**
 * How a table is made of a snapshot.
 *
 * @param maxAgeMicros replaces each shorter limit on age, as of the snapshot; 0 is for ever
 * @param acceptsDamage takes what is left of a snapshot that has lost files
 * @param keepsAllVersions lifts each limit on versions; only for a clone
 */
public record CloneOptions(
    Optional<Long> maxAgeMicros, boolean acceptsDamage, boolean keepsAllVersions) {
  public static final CloneOptions NONE = new CloneOptions(Optional.empty(), false, false);

  public static CloneOptions of(SnapshotSource source) {
    return new CloneOptions(
        source.hasMaxAgeMicros() ? Optional.of(source.getMaxAgeMicros()) : Optional.empty(),
        source.getAcceptsDamage(),
        source.getKeepsAllVersions());
  }

  /** Why no table can be made of that snapshot, if so. */
  Optional<Refusal> refusal(ClusterState state, String snapshot) {
    return Refusal.unlessSnapshotExists(state, snapshot)
        .or(() -> state.snapshots().named(snapshot).flatMap(it -> refusal(state, it)));
  }

  private Optional<Refusal> refusal(ClusterState state, Snapshot snapshot) {
    String it = "snapshot '" + snapshot.name() + "' ";
    return Refusal.when(!snapshot.isComplete(), Refusal.Kind.INVALID, it + "is still being taken")
        .or(
            () ->
                Refusal.when(
                    snapshot.isDamagedIn(state) && !acceptsDamage,
                    Refusal.Kind.INVALID,
                    it
                        + "has lost files; clone or restore it with --accept-damage to get what is left"));
  }
}
