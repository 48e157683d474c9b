package io.refloat.environment.clock;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the answers of several clocks until they are enough for a decision. None is tried before
 * all calls have ended or a short wait is over, since the first to answer may all have stood still.
 */
public final class ClockPoll {
  /** The readings that had come when it ended. */
  public record Result(boolean isDecided, List<ClockReading> readings) {}

  private final Consumer<ClockReading> each;
  private final Predicate<List<ClockReading>> decide;
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  // Guarded by this.
  private final List<ClockReading> readings = new ArrayList<>();
  private int unanswered;
  private boolean hasWaited;
  private boolean isOver;

  /**
   * Neither function may block.
   *
   * @param each is given every reading, also after the poll has ended
   * @param decide is not called again once it has returned true
   */
  public ClockPoll(Consumer<ClockReading> each, Predicate<List<ClockReading>> decide) {
    this.each = each;
    this.decide = decide;
  }

  /** Ends at the latest after {@link Timeouts#clockSkew}, and never fails. */
  public CompletableFuture<Result> run(
      List<CompletableFuture<ClockReading>> calls, Environment environment, Timeouts timeouts) {
    synchronized (this) {
      unanswered = calls.size() + 1;
    }
    Environment.Alarm alarm = environment.after(timeouts.lag(), this::stopWaiting);
    Environment.Alarm deadline = environment.after(timeouts.clockSkew(), () -> tryToEnd(true));
    calls.forEach(call -> call.whenComplete((reading, failure) -> ended(reading)));
    ended(null);
    return result.whenComplete(
        (it, failure) -> {
          alarm.cancel();
          deadline.cancel();
        });
  }

  private void stopWaiting() {
    synchronized (this) {
      hasWaited = true;
    }
    tryToEnd(false);
  }

  private void ended(@Nullable ClockReading reading) {
    if (reading != null) {
      each.accept(reading);
    }
    synchronized (this) {
      unanswered--;
      if (reading != null) {
        readings.add(reading);
      }
    }
    tryToEnd(false);
  }

  private void tryToEnd(boolean isLastTry) {
    Result end;
    synchronized (this) {
      if (isOver || (unanswered > 0 && !hasWaited && !isLastTry)) {
        return;
      }
      end = new Result(decide.test(readings), List.copyOf(readings));
      isOver = end.isDecided() || unanswered == 0 || isLastTry;
      if (!isOver) {
        return;
      }
    }
    result.complete(end);
  }
}
