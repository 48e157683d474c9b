package io.refloat.coordinator.state;

import java.util.List;

/**
 * How far the recovery of a dead server has come.
 *
 * @param orphans the shards that it had when it was declared dead
 */
public record RecoveryState(
    IncarnationId incarnation,
    String server,
    String cause,
    List<ShardId> orphans,
    long logBytes,
    Stage stage,
    Times times) {
  public RecoveryState {
    orphans = List.copyOf(orphans);
  }

  /** A recovery only ever goes down this list. */
  public enum Stage {
    FENCING,
    REOPENING,
    ENDED
  }

  /**
   * When each stage was reached, in microseconds of the wall clock, or 0. No answer depends on
   * them. The last two are those of its {@link ClusterHistory.Detection}.
   */
  public record Times(
      long detected, long fenced, long opened, long symptomMicros, boolean startKnown) {}

  public ClusterHistory.Detection detection() {
    return new ClusterHistory.Detection(incarnation, times.symptomMicros, times.startKnown);
  }

  public RecoveryState with(ClusterHistory.Detection detection) {
    var known =
        new Times(
            times.detected, times.fenced, times.opened, detection.micros(), detection.startKnown());
    return new RecoveryState(incarnation, server, cause, orphans, logBytes, stage, known);
  }

  /** Whether the dead server's log holds edits that no shard refers to yet. */
  public boolean needsLog() {
    return stage == Stage.FENCING;
  }

  static RecoveryState begun(ServerState dead, String cause, List<ShardId> orphans, long micros) {
    var times = new Times(micros, 0, 0, 0, false);
    return new RecoveryState(
        dead.incarnation(), dead.name(), cause, orphans, 0, Stage.FENCING, times);
  }

  RecoveryState bequeathed(long tailBytes, long micros) {
    var reached = new Times(times.detected, micros, 0, times.symptomMicros, times.startKnown);
    return new RecoveryState(
        incarnation, server, cause, orphans, tailBytes, Stage.REOPENING, reached);
  }

  RecoveryState ended(long micros) {
    var reached =
        new Times(times.detected, times.fenced, micros, times.symptomMicros, times.startKnown);
    return new RecoveryState(incarnation, server, cause, orphans, logBytes, Stage.ENDED, reached);
  }
}
