package io.refloat.procedure.core;

import io.refloat.procedure.Lock;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Token;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.locks.LockRequest;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Transition.Attributed;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The application's hand in whichever record the core is writing. */
final class OpenTransaction<S, C, E> implements Transaction<S, C, E> {
  private static final int MAX_TOKEN_LENGTH = 256;

  private final ProcedureExecutor<S, C, E> core;
  private final EngineState<S, C, E> ledger;
  private final Statuses statuses;

  OpenTransaction(ProcedureExecutor<S, C, E> core) {
    this.core = core;
    this.ledger = core.ledger;
    this.statuses = new Statuses(ledger, core.scheduler, core.agenda);
  }

  @Override
  public void change(C change) {
    core.recorder.change(change);
  }

  @Override
  public Collection<C> unapplied() {
    return core.recorder.unapplied();
  }

  @Override
  public void send(E effect) {
    core.recorder.send(effect);
  }

  @Override
  public void wake(Object key) {
    core.sleepers.wake(key);
  }

  @Override
  public ProcedureId submit(Procedure<S, C, E> procedure) {
    return core.lifecycle.submit(define(procedure), null, Token.NONE, EngineState.NEVER, 0, false);
  }

  @Override
  public ProcedureId submit(
      Procedure<S, C, E> procedure,
      Token token,
      Duration deadline,
      long dueMicros,
      boolean attended) {
    if (token.name().length() > MAX_TOKEN_LENGTH) {
      throw new IllegalArgumentException("a token has at most " + MAX_TOKEN_LENGTH + " characters");
    }
    Optional<ProcedureId> earlier = ledger.submitted(token);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    if (!token.isNone()) {
      ledger.requireRoom(
          () -> core.scheduler.hasWaiters() && wouldBeFirstInLine(procedure.locks(ledger.state())));
    }
    return core.lifecycle.submit(
        define(procedure), null, token, core.agenda.onLedgerIn(deadline), dueMicros, attended);
  }

  @Override
  public void answer(ProcedureId id) {
    RunningProcedure<S, C, E> run = core.scheduler.find(id);
    if (run != null) {
      run.answered = true;
      core.scheduler.wake(run);
    }
  }

  @Override
  public void runNow(ProcedureId id) {
    RunningProcedure<S, C, E> run = core.scheduler.find(id);
    while (run != null && core.scheduler.take(run)) {
      core.lifecycle.proceed(run);
    }
  }

  @Override
  public OptionalLong timeOfDay() {
    return core.agenda.timeOfDay();
  }

  @Override
  public boolean isShortOfTokens() {
    return ledger.isShortOfTokens();
  }

  @Override
  public void attribute(ProcedureId id, String submitter) {
    core.recorder.record(new Attributed(core.scheduler.get(id).id(), Definition.brief(submitter)));
  }

  @Override
  public long bytesAheadOf(List<Lock> locks) {
    return wouldBeFirstInLine(locks) ? ledger.startedBytes() : ledger.liveBytes();
  }

  private boolean wouldBeFirstInLine(List<Lock> locks) {
    return core.scheduler.wouldBeFirst(new LockRequest(ledger.nextId(), false, locks));
  }

  @Override
  public boolean cancel(ProcedureId id, String reason) {
    RunningProcedure<S, C, E> run = core.scheduler.find(id);
    if (run == null) {
      return procedure(id).filter(ended -> !ended.committed()).isPresent();
    }
    core.lifecycle.abort(run, reason);
    return run.rollingBack();
  }

  @Override
  public void after(Duration delay, Consumer<Transaction<S, C, E>> work) {
    core.agenda.at(core.agenda.in(delay), () -> core.attempt(work));
  }

  @Override
  public S state() {
    return ledger.state();
  }

  @Override
  public Duration clock() {
    return Duration.ofNanos(ledger.clock());
  }

  @Override
  public long wallMicros() {
    return core.agenda.wallMicros();
  }

  @Override
  public Optional<ProcedureStatus> procedure(ProcedureId id) {
    return statuses.find(id);
  }

  @Override
  public boolean wasIssued(ProcedureId id) {
    return id.value() < ledger.nextId().value();
  }

  @Override
  public Optional<ProcedureId> submitted(Token token) {
    return ledger.submitted(token);
  }

  @Override
  public List<ProcedureStatus> procedures(ProcedureId after, int limit, boolean onlyLive) {
    return statuses.list(after, limit, onlyLive);
  }

  @Override
  public List<ProcedureStatus> latestEnded(int limit) {
    return statuses.latestEnded(limit);
  }

  @Override
  public <P> List<P> live(Class<P> kind) {
    return core.scheduler.all().stream()
        .map(run -> run.definition.procedure())
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  @Override
  public void confirmAttended(ProcedureId id) {
    if (awaitsSubmitter(id)) {
      RunningProcedure<S, C, E> run = core.scheduler.get(id);
      run.consent = run.consent.afterAWord();
      core.scheduler.wake(run);
    }
  }

  @Override
  public boolean awaitsSubmitter(ProcedureId id) {
    return procedure(id).filter(it -> !it.ended()).isPresent()
        && core.scheduler.get(id).consent.isAwaited();
  }

  @Override
  public List<ProcedureId> attended() {
    return core.scheduler.all().stream()
        .filter(run -> run.progress.submitted().attended())
        .map(RunningProcedure::id)
        .toList();
  }

  @Override
  public boolean areFree(List<Lock> locks) {
    return core.scheduler.areFree(new LockRequest(ledger.nextId(), false, locks));
  }

  @Override
  public int queuedFor(Resource resource) {
    return core.scheduler.waitingFor(resource);
  }

  @Override
  public int running() {
    return ledger.started();
  }

  @Override
  public int queued() {
    return ledger.live().size() - ledger.started();
  }

  @Override
  public int stuck() {
    return (int) core.scheduler.all().stream().filter(run -> run.stuck).count();
  }

  private Definition<S, C, E> define(Procedure<S, C, E> procedure) {
    return Definition.of(procedure, ledger.domain().procedureCodec());
  }
}
