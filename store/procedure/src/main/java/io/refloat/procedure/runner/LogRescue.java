package io.refloat.procedure.runner;

import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.procedure.log.ProcedureStore;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Watches for the loss of a log or snapshot. The active process's ledger may then be the only copy
 * of the state, so it is saved as a snapshot that needs nothing before it.
 */
final class LogRescue<S, C, E> implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(LogRescue.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(10);

  private record Copy(long index, Runnable hand) {}

  private final Context<S, C, E> context;
  private final ProcedureStore<S, C, E> archive;
  private final Claim<S, C, E> claim;
  private final Snapshotter<S, C, E> snapshotter;
  private final AtomicReference<@Nullable CompletableFuture<Runnable>> wanted =
      new AtomicReference<>();
  private final Thread thread;

  /** One that is still ahead of the log. For the core's thread. */
  private @Nullable Copy copy;

  LogRescue(Context<S, C, E> context, Claim<S, C, E> claim, Snapshotter<S, C, E> snapshotter) {
    this.context = context;
    this.archive = context.archive();
    this.claim = claim;
    this.snapshotter = snapshotter;
    this.thread = context.environment().startDedicated("procedure-log-rescue", this::run);
  }

  /** For the core's thread, while the ledger holds just the first {@code index} entries. */
  void copyIfWanted(long index) {
    CompletableFuture<Runnable> request = wanted.getAndSet(null);
    if (request != null) {
      ProcedureLogPosition position = claim.positionAt(index, context.settings().name());
      Runnable save = archive.prepareSnapshot(position, claim.ledger());
      copy = new Copy(index, () -> request.complete(save));
    }
  }

  /** For the core's thread. It waits for one entry more, which can then be replayed on the copy. */
  void onDurable(long index) {
    if (copy != null && copy.index() < index) {
      copy.hand().run();
      copy = null;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (!snapshotter.isClosed()) {
        try {
          saveIfAnyIsLost();
        } catch (RuntimeException | ExecutionException e) {
          log.atLevel(e instanceof StorageException ? Level.DEBUG : Level.WARN)
              .log("Cannot look for losses in the procedure log, or make up for them", e);
        }
        context.environment().sleep(BETWEEN_LOOKS);
      }
    } catch (InterruptedException e) {
      log.debug("Generation {} looks for no more losses", claim.generation());
    }
  }

  private void saveIfAnyIsLost() throws InterruptedException, ExecutionException {
    List<StoragePath> lost = archive.layout().lost(archive.storage());
    if (!lost.isEmpty() || !snapshotter.hasItsSources()) {
      var request = new CompletableFuture<Runnable>();
      wanted.set(request);
      // Only the copy's append shows that no successor has taken over, and dropped those names.
      Runnable save = request.get();
      log.error("The procedure log is damaged, so the state is saved from memory. Lost: {}", lost);
      save.run();
      snapshotter.startAfresh();
    }
  }
}
