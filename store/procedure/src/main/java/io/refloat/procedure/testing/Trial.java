package io.refloat.procedure.testing;

import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.View;
import io.refloat.procedure.core.Batch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One run of a scenario, with its crashes and its disturbance at given records. */
final class Trial<S, C, E> {
  static final int UNDISTURBED = Integer.MAX_VALUE;

  private static final String TOKEN = "crash-harness";
  private static final Duration DEADLINE = Duration.ofMinutes(5);
  private static final Duration TIME_LIMIT = Duration.ofMinutes(30);
  private static final int MAX_BATCHES = 100_000;

  /** A crash at the record of this number, counting from 1 and counting those that were lost. */
  record Crash(int record, boolean afterItIsDurable) {
    @Override
    public String toString() {
      return (afterItIsDurable ? "after" : "before") + " record " + record;
    }
  }

  /** How many records the trial wrote or lost, and how its procedure ended. */
  record Result(int records, boolean completed) {}

  private final Scenario<S, C, E> scenario;
  private final Rig<S, C, E> rig;
  private final int disturbAfter;
  private final List<Crash> crashes;
  private int records;
  private boolean disturbanceSent;
  private boolean disturbanceInBatch;
  private boolean disturbanceDurable;

  Trial(Domain<S, C, E> domain, Scenario<S, C, E> scenario, int disturbAfter, List<Crash> crashes) {
    this.scenario = scenario;
    this.rig = new Rig<>(domain, scenario::lead);
    this.disturbAfter = disturbAfter;
    this.crashes = crashes;
  }

  Result run() {
    try {
      rig.engine().post(scenario::prepare);
      settle(Optional.empty());
      settle(Optional.of(scenario.procedure(rig.view().state())));
      boolean completed = check();
      // What was checked must be what the log holds.
      rig.crash();
      settle(Optional.empty());
      if (check() != completed) {
        throw new AssertionError("the outcome changed in a restart");
      }
      return new Result(records, completed);
    } catch (RuntimeException | AssertionError e) {
      String disturbed =
          disturbAfter == UNDISTURBED ? "undisturbed" : "disturbed after record " + disturbAfter;
      throw new AssertionError(disturbed + ", with crashes " + crashes + ": " + e, e);
    }
  }

  /** Runs until all is quiet: with the given procedure and our faults, or with neither. */
  private void settle(Optional<Procedure<S, C, E>> onTrial) {
    Duration until = rig.view().clock().plus(TIME_LIMIT);
    onTrial.ifPresent(this::submit);
    for (int batches = 0; batches < MAX_BATCHES; batches++) {
      Optional<Batch<E>> batch = rig.next();
      if (!rig.bugs().isEmpty()) {
        throw new AssertionError(rig.bugs().getFirst());
      }
      if (batch.isPresent() && onTrial.isPresent()) {
        commitOrCrash(batch.get(), onTrial.get());
      } else if (batch.isPresent()) {
        rig.persist(batch.get());
        rig.release(batch.get());
      } else if (isQuiet(rig.view())) {
        return;
      } else if (!rig.skipAhead(until)) {
        break;
      }
    }
    throw new AssertionError(
        "it never settled; live: " + rig.view().procedures(new ProcedureId(0), 10, true));
  }

  private void commitOrCrash(Batch<E> batch, Procedure<S, C, E> procedure) {
    records += batch.records();
    boolean crashBefore = batch.records() > 0 && crashes.contains(new Crash(records, false));
    boolean crashAfter = batch.records() > 0 && crashes.contains(new Crash(records, true));
    if (!crashBefore) {
      rig.persist(batch);
      disturbanceDurable |= disturbanceInBatch;
    }
    if (crashBefore || crashAfter) {
      rig.crash();
      disturbanceInBatch = false;
      disturbanceSent = disturbanceDurable;
      submit(procedure);
    } else {
      rig.release(batch);
    }
    if (records >= disturbAfter && !disturbanceSent) {
      disturb();
    }
  }

  /** As a client would, again after each crash: the token makes it one procedure. */
  private void submit(Procedure<S, C, E> procedure) {
    rig.engine().post(transaction -> transaction.submit(procedure, TOKEN, DEADLINE));
  }

  private void disturb() {
    disturbanceSent = true;
    rig.engine()
        .post(
            transaction -> {
              disturbanceInBatch = true;
              scenario.disturb(transaction, transaction.submitted(TOKEN).orElseThrow());
            });
  }

  private boolean isQuiet(View<S> view) {
    return view.running() + view.queued() == 0 && scenario.settled(view.state());
  }

  private boolean check() {
    View<S> view = rig.view();
    ProcedureStatus status = view.submitted(TOKEN).flatMap(view::procedure).orElseThrow();
    if (status.state() == ProcedureStatus.State.COMPLETED) {
      scenario.checkCompleted(view.state());
      return true;
    }
    scenario.checkRolledBack(view.state());
    return false;
  }
}
