package io.refloat.coordinator.api;

import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.state.RecoveryState;
import io.refloat.environment.Metrics;
import io.refloat.procedure.ProcedureStatus;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One line of the log, and one measurement, for each operation and recovery whose end is durable.
 * Times are by the wall clock, since the two ends may have been seen by different coordinators.
 */
public final class OperationLog {
  private static final Logger log = LoggerFactory.getLogger(OperationLog.class);

  private final Metrics metrics;
  private final Metrics.Timer fencing;
  private final Metrics.Timer reopening;
  private final Metrics.Timer recovering;

  public OperationLog(Metrics metrics) {
    this.metrics = metrics;
    String help = "How long each phase of a dead server's recovery took.";
    fencing = metrics.timer("refloat_recovery_phase_seconds", help, "phase", "fence");
    reopening = metrics.timer("refloat_recovery_phase_seconds", help, "phase", "reopen");
    recovering =
        metrics.timer(
            "refloat_recovery_seconds",
            "From a server's death being declared until its last shard served.");
  }

  public void ended(ProcedureStatus operation) {
    Duration time = between(operation.submittedMicros(), operation.endedMicros());
    boolean completed = operation.state() == ProcedureStatus.State.COMPLETED;
    String outcome = completed ? "completed" : "rolled_back";
    String help = "From an operation's submission to its end.";
    metrics
        .timer("refloat_operation_seconds", help, "kind", operation.kind(), "outcome", outcome)
        .record(time);
    if (!operation.kind().equals(RecoverServer.KIND)) {
      log.info(
          "Operation {} ({}){} {} after {} ms{}",
          operation.id().value(),
          operation.description(),
          operation.submitter().isEmpty() ? "" : " by " + operation.submitter(),
          completed ? "completed" : "rolled back",
          time.toMillis(),
          completed ? "" : ": " + operation.reason());
    }
  }

  public void recovered(RecoveryState recovery) {
    RecoveryState.Times times = recovery.times();
    Duration fence = between(times.detected(), times.fenced());
    Duration reopen = between(times.fenced(), times.opened());
    fencing.record(fence);
    reopening.record(reopen);
    recovering.record(fence.plus(reopen));
    log.info(
        "Recovered {} ({}): its log was fenced in {} ms, and its {} shards served {} ms later",
        recovery.server(),
        recovery.incarnation(),
        fence.toMillis(),
        recovery.orphans().size(),
        reopen.toMillis());
  }

  private static Duration between(long fromMicros, long toMicros) {
    return Duration.of(Math.max(toMicros - fromMicros, 0), ChronoUnit.MICROS);
  }
}
