package io.refloat.procedure.runner;

import io.refloat.procedure.log.LogReplayer;
import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.procedure.state.EngineState;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger of a generation that has resigned, which is let go only once storage is known to have
 * it too. Storage takes a minute or more to call a part of the log lost, and {@link LogRescue}
 * waits for that.
 *
 * @param end the end of the generation's log. Every entry is durable, and in the ledger
 */
record Resignation<S, C, E>(
    Context<S, C, E> context, EngineState<S, C, E> ledger, ProcedureLogPosition end) {
  private static final Logger log = LoggerFactory.getLogger(Resignation.class);

  /** Returns once the state has been read back or saved. A process that stops tries each once. */
  void secure(BooleanSupplier isStopping) throws InterruptedException {
    while (!trySecuring(isStopping) && !isStopping.getAsBoolean()) {
      context.environment().sleep(context.settings().timeouts().late());
    }
  }

  /** A slow read goes on beside the tries to save, since full disks take no snapshot. */
  private boolean trySecuring(BooleanSupplier isStopping) {
    var isWhole = new CompletableFuture<Boolean>();
    Thread reader =
        context
            .environment()
            .startDedicated(
                "procedure-read-back", () -> isWhole.completeAsync(this::readsBack, Runnable::run));
    try {
      do {
        if (provesTrueInTime(isWhole) || save()) {
          return true;
        }
      } while (!isWhole.isDone() && !isStopping.getAsBoolean());
      return isWhole.state() == Future.State.SUCCESS && isWhole.resultNow();
    } finally {
      reader.interrupt();
    }
  }

  private boolean provesTrueInTime(CompletableFuture<Boolean> isWhole) {
    try {
      return context.environment().await(isWhole, context.settings().timeouts().longestGrace());
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      // Only a process that stops is interrupted, and it should still save its state.
      log.warn("Generation {} cannot read its state back: {}", end.generation(), e.toString());
      return false;
    }
  }

  private boolean readsBack() {
    try (var replica = new LogReplayer<>(context.archive(), _ -> {})) {
      while (replica.lastRead().generation() < end.generation()
          || replica.lastRead().index() < end.index()) {
        if (Thread.currentThread().isInterrupted() || !replica.readTowards(end.generation())) {
          return false;
        }
      }
      return true;
    }
  }

  private boolean save() {
    try {
      context.archive().prepareSnapshot(end, ledger).run();
      log.warn("Generation {} has saved its state from memory", end.generation());
      return true;
    } catch (StorageException e) {
      log.warn("Generation {} cannot save its state: {}", end.generation(), e.getMessage());
      return e.reason() == Reason.ALREADY_EXISTS;
    }
  }
}
