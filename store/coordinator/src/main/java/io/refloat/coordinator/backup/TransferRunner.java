package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.backup.TransferContext.RolledBackException;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Transfer;
import io.refloat.environment.Deadline;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.ProcedureId;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each transfer of a term on a thread of its own, and rolls back those that fail. */
public final class TransferRunner {
  private static final Logger log = LoggerFactory.getLogger(TransferRunner.class);

  private final Term term;
  private final Set<Long> running = ConcurrentHashMap.newKeySet();

  public TransferRunner(Term term) {
    this.term = term;
  }

  /** Does nothing if that transfer is running already. */
  public void start(Effect.RunTransfer effect) {
    if (running.add(effect.operation())) {
      var context = new TransferContext(term, effect.operation(), effect.order());
      term.environment().startDedicated("transfer", () -> run(context));
    }
  }

  private void run(TransferContext context) {
    try {
      boolean restore = context.order().restore();
      Transfer first =
          context.update(
              (_, now) -> restore ? now : SnapshotExport.withAttempt(now, term.environment()));
      try {
        finish(context, first);
      } catch (RolledBackException _) {
        discard(context, first);
      }
    } catch (RolledBackException | NotActiveException | InterruptedException e) {
      log.info("Operation {} is no longer this thread's: {}", context.operation(), e.toString());
    } finally {
      running.remove(context.operation());
    }
  }

  /**
   * A failure is durable before anything is discarded, or a successor might complete the backup.
   */
  private void finish(TransferContext context, Transfer first) throws InterruptedException {
    String failure = first.failure().isEmpty() ? attempt(context) : first.failure();
    if (failure.isEmpty()) {
      context.update((_, now) -> now.at(Transfer.Stage.DONE, 100));
      return;
    }
    discard(context, context.update((_, now) -> now.failed(failure)));
    context.onCore((it, _) -> it.cancel(new ProcedureId(context.operation()), failure));
  }

  /** Returns why it failed, or nothing. A place that has never answered gets no second try. */
  private String attempt(TransferContext context) throws InterruptedException {
    Deadline giveUp = null;
    while (true) {
      try (BackupRepository repository = context.order().where().open()) {
        if (context.order().restore()) {
          new SnapshotImport(context, repository).run();
        } else {
          new SnapshotExport(context, repository).run();
        }
        return "";
      } catch (IOException | RuntimeException e) {
        // This throws again if the operation or the term is over.
        Transfer.Stage stage = context.onCore((_, now) -> now.stage());
        log.warn("Operation {} cannot use {}", context.operation(), context.order().where(), e);
        giveUp =
            giveUp == null ? Deadline.after(term.environment(), CopyDispatcher.PATIENCE) : giveUp;
        if (!BackupException.mayPass(e) || stage == Transfer.Stage.NEW || giveUp.hasPassed()) {
          return BackupException.describe(e);
        }
        term.environment().sleep(CopyDispatcher.REST);
      }
    }
  }

  /**
   * Frees the backup's name. If this fails it is listed as unfinished, until somebody deletes it.
   */
  private static void discard(TransferContext context, Transfer transfer) {
    if (context.order().restore()) {
      return;
    }
    try (BackupRepository repository = context.order().where().open()) {
      repository.discard(context.idOf(transfer));
    } catch (IOException | RuntimeException e) {
      log.warn("Cannot discard backup {}: {}", context.order().backup(), e.toString());
    }
  }
}
