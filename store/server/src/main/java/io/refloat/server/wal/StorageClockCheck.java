package io.refloat.server.wal;

import io.refloat.environment.Environment;
import io.refloat.environment.clock.ClockReading;
import io.refloat.protocol.TimeWire;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares this server's clock with those of the file nodes that hold its log, before a write is
 * stamped. The write needs those nodes anyway, so it comes to depend on no others.
 */
public final class StorageClockCheck {
  private final WriteAheadLog log;
  private final String machine;
  private final Predicate<ClockReading> agrees;
  private final Duration patience;
  private final Environment environment;
  private final SharedRounds rounds;

  /** {@code agrees} takes in every reading, and says whether it confirms this server's clock. */
  public StorageClockCheck(
      WriteAheadLog log,
      String machine,
      Predicate<ClockReading> agrees,
      Duration patience,
      Executor afterTurn,
      Environment environment) {
    this.log = log;
    this.machine = machine;
    this.agrees = agrees;
    this.patience = patience;
    this.environment = environment;
    this.rounds = new SharedRounds(this::ask, afterTurn);
  }

  /**
   * True if clocks that were read after this call began agree with this server's. False proves
   * nothing, and is all that storage without clocks can say. Never blocks.
   */
  public CompletableFuture<Boolean> fresh() {
    return log.showsClocks() ? rounds.join() : CompletableFuture.completedFuture(false);
  }

  /**
   * A host lies in one rack, so a clock of another rack was not stopped with this one, and decides
   * alone. Within the rack any may have been, so all must be heard.
   */
  private CompletableFuture<Boolean> ask() {
    List<CompletableFuture<ClockReading>> readings = log.readClocks();
    if (readings.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    var round = new Round(readings.size());
    Environment.Alarm late = environment.after(patience, () -> round.result.complete(false));
    readings.forEach(it -> it.whenComplete((reading, _) -> round.hear(reading)));
    return round.result.whenComplete((_, _) -> late.cancel());
  }

  private final class Round {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final AtomicInteger unanswered;
    private volatile boolean anyAgrees;
    private volatile boolean anyDoesNot;

    Round(int asked) {
      unanswered = new AtomicInteger(asked);
    }

    void hear(@Nullable ClockReading reading) {
      if (reading != null && agrees.test(reading)) {
        anyAgrees = true;
        if (!TimeWire.areInOneRack(machine, reading.machine())) {
          result.complete(true);
        }
      } else if (reading == null || !reading.machine().equals(machine)) {
        anyDoesNot = true;
      }
      if (unanswered.decrementAndGet() == 0) {
        result.complete(anyAgrees && !anyDoesNot);
      }
    }
  }
}
