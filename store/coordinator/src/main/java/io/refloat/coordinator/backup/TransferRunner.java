package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.backup.TransferContext.RolledBackException;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.gc.UnreferencedFileScan;
import io.refloat.coordinator.operations.OwnerShare;
import io.refloat.coordinator.snapshots.ManifestNumber;
import io.refloat.coordinator.state.Transfer;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.View;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the transfers of a term, a few at a time for each place, and rolls back those that fail. */
public final class TransferRunner {
  private static final Logger log = LoggerFactory.getLogger(TransferRunner.class);

  /** Each keeps all servers busy, and holds part of its list of files in this process. */
  private static final int AT_ONCE = 4;

  private final Term term;
  private final int pageBytes;
  private final RoomClaims claims = new RoomClaims();
  private final Set<Long> known = new HashSet<>();

  /** The first few of each list are running. Both are guarded by this. */
  private final Map<Route, List<TransferContext>> queues = new HashMap<>();

  /** A restore waits for no backup, and nothing waits for another place. */
  private record Route(BackupLocation where, boolean restore) {
    Route(TransferContext context) {
      this(context.order().where(), context.order().restore());
    }
  }

  public TransferRunner(Term term, int pageBytes) {
    this.pageBytes = pageBytes;
    this.term = term;
  }

  /** Does nothing if that transfer is running or waiting already. */
  public synchronized void start(Effect.RunTransfer effect) {
    if (known.add(effect.operation())) {
      var context = contextOf(effect.operation(), effect.order());
      List<TransferContext> queue =
          queues.computeIfAbsent(new Route(context), _ -> new ArrayList<>());
      queue.add(context);
      if (queue.size() <= AT_ONCE) {
        launch(context);
      }
    }
  }

  /** The snapshots of the backups that owners have submitted, who also chose how slow those are. */
  public synchronized Set<String> snapshotsOfOwners(View<?> view) {
    return queues.values().stream()
        .flatMap(List::stream)
        .filter(it -> !it.order().restore())
        .filter(
            it ->
                view.procedure(new ProcedureId(it.operation()))
                    .flatMap(status -> OwnerShare.ownerIn(status.submitter()))
                    .isPresent())
        .map(it -> it.order().snapshot())
        .collect(Collectors.toSet());
  }

  public void discard(Effect.DiscardTransfer effect) {
    Transfer transfer = effect.transfer();
    if (effect.order().restore()) {
      term.engine()
          .post(
              it ->
                  new UnreferencedFileScan(term, () -> ManifestNumber.NONE, _ -> false)
                      .sweep(it, transfer.epoch()));
    } else {
      var context = contextOf(transfer.operation(), effect.order());
      term.environment().start("discard", new BackupDiscard(context, transfer)::run);
    }
  }

  /** Those that use one place at once share its pace. */
  private synchronized TransferContext contextOf(long operation, TransferOrder order) {
    RequestPace pace =
        queues.values().stream()
            .flatMap(List::stream)
            .filter(it -> it.order().where().equals(order.where()))
            .findAny()
            .map(TransferContext::pace)
            .orElseGet(() -> new RequestPace(order.where(), term.environment()));
    return new TransferContext(term, operation, order, pace);
  }

  private synchronized void ended(TransferContext context) {
    known.remove(context.operation());
    List<TransferContext> queue = Objects.requireNonNull(queues.get(new Route(context)));
    queue.remove(context);
    if (queue.isEmpty()) {
      queues.remove(new Route(context));
    } else if (queue.size() >= AT_ONCE) {
      launch(queue.get(AT_ONCE - 1));
    }
  }

  private void launch(TransferContext context) {
    term.environment().startDedicated("transfer", () -> run(context));
  }

  private void run(TransferContext context) {
    try {
      boolean restore = context.order().restore();
      Transfer first =
          context.update(
              (_, now) -> restore ? now : SnapshotExport.withAttempt(now, term.environment()));
      try {
        if (first.stage() != Transfer.Stage.DONE) {
          finish(context, first);
        }
      } catch (RolledBackException _) {
        if (!restore) {
          new BackupDiscard(context, first)
              .tryOnce(() -> {}); // this thread may have stored a late header
        }
      }
    } catch (RolledBackException | NotActiveException | InterruptedException e) {
      log.info("Operation {} is no longer this thread's: {}", context.operation(), e.toString());
    } finally {
      ended(context);
    }
  }

  private void finish(TransferContext context, Transfer first) throws InterruptedException {
    String failure = first.failure().isEmpty() ? attempt(context) : first.failure();
    if (failure.isEmpty()) {
      context.update((_, now) -> now.at(Transfer.Stage.DONE, 100));
      return;
    }
    context.onCore((it, _) -> it.cancel(new ProcedureId(context.operation()), failure));
  }

  /** Returns why it failed, or nothing. A place that has never answered gets no second try. */
  private String attempt(TransferContext context) throws InterruptedException {
    var retries = new RetryAllowance(term.environment());
    while (true) {
      try (BackupRepository repository = context.order().where().open()) {
        if (context.order().restore()) {
          new SnapshotImport(context, repository, claims).run();
        } else {
          new SnapshotExport(context, repository, pageBytes).run();
        }
        return "";
      } catch (IOException | RuntimeException e) {
        // This throws again if the operation or the term is over.
        Transfer.Stage stage = context.onCore((_, now) -> now.stage());
        log.warn("Operation {} cannot use {}", context.operation(), context.order().where(), e);
        boolean isOfNewPlace = stage == Transfer.Stage.NEW && !(e instanceof StorageException);
        if (!BackupException.mayPass(e) || isOfNewPlace || retries.isSpentByFailure(false)) {
          return BackupException.describe(e);
        }
        term.environment().sleep(CopyDispatcher.REST);
      }
    }
  }
}
