package io.refloat.procedure.core;

import io.refloat.procedure.Plan;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.ProcedureStatus.State;
import io.refloat.procedure.ProcedureStatus.Steps;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.ProcedureOutcome;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes procedures, live or ended, for operators. */
final class Statuses {
  private static final int BLOCKERS_SHOWN = 8;

  private final EngineState<?, ?, ?> ledger;
  private final Scheduler<?, ?, ?> scheduler;
  private final TaskQueue tasks;

  Statuses(EngineState<?, ?, ?> ledger, Scheduler<?, ?, ?> scheduler, TaskQueue tasks) {
    this.tasks = tasks;
    this.ledger = ledger;
    this.scheduler = scheduler;
  }

  Optional<ProcedureStatus> find(ProcedureId id) {
    RunningProcedure<?, ?, ?> run = scheduler.find(id);
    if (run != null) {
      return Optional.of(ofLive(run));
    }
    return Optional.ofNullable(ledger.outcomes().get(id)).map(this::ofEnded);
  }

  List<ProcedureStatus> list(ProcedureId after, int limit, boolean onlyLive) {
    Stream<ProcedureStatus> live =
        scheduler.all().stream()
            .dropWhile(run -> run.id().compareTo(after) <= 0)
            .limit(limit)
            .map(this::ofLive);
    if (onlyLive) {
      return live.toList();
    }
    Stream<ProcedureStatus> ended =
        Stream.iterate(
                ledger.outcomes().higherEntry(after),
                Objects::nonNull,
                entry -> ledger.outcomes().higherEntry(entry.getKey()))
            .limit(limit)
            .map(entry -> ofEnded(entry.getValue()));
    return Stream.concat(live, ended)
        .sorted(Comparator.comparing(ProcedureStatus::id))
        .limit(limit)
        .toList();
  }

  List<ProcedureStatus> latestEnded(int limit) {
    return ledger.outcomes().descendingMap().values().stream()
        .limit(limit)
        .map(this::ofEnded)
        .toList();
  }

  private ProcedureStatus ofLive(RunningProcedure<?, ?, ?> run) {
    String abortReason = Objects.requireNonNullElse(run.progress.abortReason(), "");
    Plan<?, ?, ?> plan = run.definition.plan();
    return new ProcedureStatus(
        run.id(),
        Optional.ofNullable(run.progress.submitted().parent()),
        run.definition.kind(),
        run.definition.description(),
        stateOf(run),
        run.progress.locks() == null ? "" : run.stepName(),
        new Steps(plan.names(), run.progress.position(), plan.commitPosition()),
        run.committed(),
        run.trouble.isEmpty() ? abortReason : run.trouble,
        run.lockRequest == null
            ? List.of()
            : run.lockTable.blockers(run.lockRequest, BLOCKERS_SHOWN),
        List.copyOf(run.progress.children()),
        run.progress.submitter(),
        run.progress.submitted().wallMicros(),
        0,
        deadlineMicrosOf(run));
  }

  private long deadlineMicrosOf(RunningProcedure<?, ?, ?> run) {
    long deadline = run.progress.submitted().deadline();
    return deadline == EngineState.NEVER || run.committed() || run.progress.abortReason() != null
        ? 0
        : tasks.wallMicros() + micros(tasks.timeLeft(run.progress.submitted()));
  }

  private static State stateOf(RunningProcedure<?, ?, ?> run) {
    if (run.stuck) {
      return State.STUCK;
    }
    if (run.rollingBack()) {
      return State.ROLLING_BACK;
    }
    return run.progress.locks() == null ? State.QUEUED : State.RUNNING;
  }

  private ProcedureStatus ofEnded(ProcedureOutcome outcome) {
    boolean completed = outcome.abortReason() == null;
    return new ProcedureStatus(
        outcome.ended().id(),
        Optional.ofNullable(outcome.parent()),
        outcome.ended().kind(),
        outcome.ended().description(),
        completed ? State.COMPLETED : State.ROLLED_BACK,
        "",
        Steps.ENDED,
        completed,
        Objects.requireNonNullElse(outcome.abortReason(), ""),
        List.of(),
        List.of(),
        outcome.submitter(),
        outcome.submittedMicros(),
        outcome.ended().wallMicros(),
        0);
  }

  private static long micros(Duration time) {
    return time.toSeconds() * 1_000_000 + time.toNanosPart() / 1_000;
  }
}
