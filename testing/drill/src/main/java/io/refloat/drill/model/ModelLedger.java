package io.refloat.drill.model;

import io.refloat.client.RefloatException;
import io.refloat.drill.history.Violation;
import io.refloat.environment.Environment;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What the workers of one load share: the true time, and the totals. Safe from any thread. */
final class ModelLedger {
  final LongAdder writes = new LongAdder();
  final LongAdder reads = new LongAdder();
  final LongAdder rowsInPieces = new LongAdder();
  final LongAdder alterations = new LongAdder();
  final LongAdder refused = new LongAdder();
  final LongAdder rowsGivenUp = new LongAdder();

  final Environment environment;
  final TimeOff timeOff;
  volatile BooleanSupplier disksMayBeFull = () -> true;
  private final Consumer<Violation> violations;
  private final long startMicros;
  private final long startNanos;

  ModelLedger(Environment environment, Consumer<Violation> violations) {
    this.environment = environment;
    this.violations = violations;
    startMicros = environment.wallMicros();
    startNanos = environment.nanos();
    timeOff = new TimeOff(this::now);
  }

  /** The drill's own wall clock is taken for true, but it is never let go back. */
  long now() {
    return startMicros + (environment.nanos() - startNanos) / 1_000;
  }

  Interval since(long from) {
    return new Interval(from, now());
  }

  void add(Violation violation) {
    violations.accept(violation);
  }

  ModelFigures figures() {
    return new ModelFigures(
        writes.sum(),
        reads.sum(),
        rowsInPieces.sum(),
        alterations.sum(),
        refused.sum(),
        rowsGivenUp.sum());
  }

  /** Whether faults, load or full disks can explain the failure. */
  boolean isPassing(RefloatException failure) {
    return switch (failure.code()) {
      case INVALID, NOT_FOUND, ALREADY_EXISTS, ROW_TOO_LARGE, PAUSED, INTERNAL -> false;
      case STORAGE_FULL -> disksMayBeFull.getAsBoolean();
      default -> true;
    };
  }
}
