package io.refloat.storage.memory;

import io.refloat.environment.Environment;
import java.time.Duration;

/** Decides what becomes of each call that one client of a {@link MemoryStorage} makes. */
public interface Faults {
  Faults NONE = (call, name) -> Fate.PROMPT;

  /** Called on the thread that carries out the call, so it may block in order to stall it. */
  Fate fateOf(Call call, String name) throws InterruptedException;

  /** Every call of one kind on names that begin with {@code prefix} meets the same fate. */
  static Faults on(Call kind, String prefix, Fate fate) {
    return (call, name) -> call == kind && name.startsWith(prefix) ? fate : Fate.PROMPT;
  }

  /** Calls take up to {@code latency} each way, and a share of them fail in any of three ways. */
  static Faults random(Environment environment, Duration latency, double failingShare) {
    return (call, name) -> {
      var random = environment.random();
      Duration there = Duration.ofNanos(random.nextLong(latency.toNanos() + 1));
      Duration back = Duration.ofNanos(random.nextLong(latency.toNanos() + 1));
      if (random.nextDouble() >= failingShare) {
        return new Fate.Succeed(there, back);
      }
      return switch (random.nextInt(3)) {
        case 0 -> new Fate.Refuse();
        case 1 -> new Fate.LoseReply();
        default -> new Fate.LandLate(Duration.ofMillis(random.nextLong(3_000)));
      };
    };
  }

  /** The calls that can be interfered with. */
  enum Call {
    COMMIT_FILE,
    OPEN_FILE,
    READ_FILE,
    CREATE_LOG,
    APPEND,
    READ_LOG,
    TRIM,
    FENCE,
    LIST,
    DELETE,
    READ_GENERATION,
    ADVANCE_GENERATION
  }

  /** What becomes of a call. All but the first fail with {@code UNAVAILABLE}. */
  sealed interface Fate {
    Fate PROMPT = new Succeed(Duration.ZERO, Duration.ZERO);

    /** Takes effect after {@code there}, and returns {@code back} later. */
    record Succeed(Duration there, Duration back) implements Fate {}

    /** Has no effect. */
    record Refuse() implements Fate {}

    /** Takes effect, but the caller is not told. */
    record LoseReply() implements Fate {}

    /** Fails at once, and takes effect after {@code delay}, even if the caller has died. */
    record LandLate(Duration delay) implements Fate {}
  }
}
