package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.backup.TransferContext.RolledBackException;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.Transfer;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.procedure.NotActiveException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the name of a backup that is being rolled back. */
record BackupDiscard(TransferContext context, Transfer transfer) {
  private static final Logger log = LoggerFactory.getLogger(BackupDiscard.class);

  /** A rollback holds its locks, so it waits no longer for a place that is away. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  /** The pauses grow, so that this many tries take about a day. */
  private static final int MOST_TRIES = 300;

  void run() {
    Environment environment = context.term().environment();
    var over = new Signal(environment);
    environment.startDedicated(
        "discard",
        () -> {
          keepTrying(environment, over::raise);
          over.raise();
        });
    try {
      over.await(LONGEST_WAIT);
      context.update((_, now) -> now.withAttempt("", AssignmentEpoch.NONE));
    } catch (RolledBackException | NotActiveException | InterruptedException e) {
      log.info("Operation {} is no longer this thread's: {}", context.operation(), e.toString());
    }
  }

  /** A place that has never answered gets no second try. */
  private void keepTrying(Environment environment, Runnable answered) {
    int most = transfer.stage() == Transfer.Stage.NEW ? 1 : MOST_TRIES;
    try {
      for (int tries = 1; !tryOnce(answered) && tries < most; tries++) {
        environment.sleep(CopyDispatcher.REST.multipliedBy(tries));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Says whether that is the end of it. A place that lacks the backup may just not be mounted. */
  boolean tryOnce(Runnable answered) {
    try (BackupRepository repository = context.order().where().open()) {
      boolean wasThere = repository.discard(context.idOf(transfer));
      answered.run();
      return wasThere;
    } catch (IOException | RuntimeException e) {
      log.warn("Cannot discard backup {}: {}", context.order().backup(), e.toString());
      return !BackupException.mayPass(e);
    }
  }
}
