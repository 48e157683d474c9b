package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.ExposureSurvey;
import io.refloat.procedure.log.ExposureSurvey.Exposure;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the state from depending on three disks, however it came to. Logs that grow on the same
 * nodes are placed anew, and snapshots, which take turns between the sides, then leave behind all
 * that lies together.
 */
final class LogSeparation implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(LogSeparation.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
  private static final int MOST_STRETCH = 4;

  /** A cure takes up to four steps, and placement draws at random where the sides cannot decide. */
  private static final int PROMPT_STEPS = 10;

  /** Snapshots are dear, so after that most looks lead to no step. */
  private static final int LOOKS_FOR_A_LATE_STEP = 30;

  private final Environment environment;
  private final Claim<?, ?, ?> claim;
  private final Snapshotter<?, ?, ?> snapshotter;
  private final Optional<Thread> thread;
  private int exposedLooks;

  LogSeparation(Context<?, ?, ?> context, Claim<?, ?, ?> claim, Snapshotter<?, ?, ?> snapshotter) {
    this.environment = context.environment();
    this.claim = claim;
    this.snapshotter = snapshotter;
    this.thread =
        ExposureSurvey.of(environment, context.archive().storage(), context.archive().layout())
            .filter(_ -> claim.hasTwin())
            .map(it -> environment.startDedicated("procedure-log-separation", () -> run(it)));
  }

  @Override
  public void close() {
    thread.ifPresent(Thread::interrupt);
  }

  private void run(ExposureSurvey survey) {
    try {
      while (!snapshotter.isClosed()) {
        environment.sleep(
            environment.stretched(BETWEEN_LOOKS, exposedLooks > 0 ? 1 : MOST_STRETCH));
        try {
          survey
              .look(claim.generation())
              .filter(Exposure::isCurable)
              .ifPresentOrElse(this::mend, () -> exposedLooks = 0);
        } catch (StorageException e) {
          log.debug("Cannot see where the procedure log lies: {}", e.getMessage());
        }
      }
    } catch (InterruptedException e) {
      log.debug("Generation {} keeps its logs apart no longer", claim.generation());
    }
  }

  private void mend(Exposure exposure) {
    if (snapshotter.isAtWork() && !exposure.isGrowing()) {
      return;
    }
    if (++exposedLooks > PROMPT_STEPS && exposedLooks % LOOKS_FOR_A_LATE_STEP != 0) {
      return;
    }
    if (exposure.isGrowing()) {
      log.warn("Placing the procedure log and its twin anew, since {}", exposure);
      claim.log().placeAnew();
    } else {
      log.warn("Making a snapshot early, since {}", exposure);
      snapshotter.hurry();
    }
  }
}
