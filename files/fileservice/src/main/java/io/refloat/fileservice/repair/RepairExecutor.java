package io.refloat.fileservice.repair;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.batches.FileBatches;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.MoveCopies;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Carries out remedies, each on a thread of its own. */
record RepairExecutor(
    CatalogLeadership leadership,
    FileBatches files,
    NodeCalls nodes,
    InventorySchedule inventories,
    CopyRate rate,
    Environment environment) {
  private static final Logger log = LoggerFactory.getLogger(RepairExecutor.class);
  private static final Duration CHECK_EVERY = Duration.ofMillis(500);
  private static final int FAILURES_WORTH_A_WARNING = 5;

  /** How a remedy ended. */
  enum Result {
    MADE,
    /** The target has answered that its own copy is no good, and that it could get no other. */
    LACKING,
    FAILED
  }

  /** Starts the remedy, and tells {@code then} how it ended. It fails soon once it is outdated. */
  void apply(
      RepairTask remedy, int earlierFailures, BooleanSupplier isOutdated, Consumer<Result> then) {
    environment.start(
        "catalog-copier",
        () -> {
          Result result = Result.FAILED;
          try {
            if (!remedy.sources().isEmpty()) {
              fetch(remedy, earlierFailures, isOutdated);
            }
            result = remedy.isInPlace() || list(remedy) ? Result.MADE : Result.FAILED;
            rate.add(remedy.segment().frames().length());
          } catch (ExecutionException | TimeoutException e) {
            if (Status.fromThrowable(e).getCode() == Status.Code.DATA_LOSS) {
              result = Result.LACKING;
            }
            log.atLevel(earlierFailures == FAILURES_WORTH_A_WARNING ? Level.WARN : Level.DEBUG)
                .log("Cannot repair segment {}: {}", remedy.segment().id(), e.getMessage());
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            String outcome = result == Result.MADE ? "made" : "failed";
            environment
                .metrics()
                .counter(
                    "refloat_repair_copies_total",
                    "Copies that repair set out to make.",
                    "outcome",
                    outcome)
                .increment();
            then.accept(result);
          }
        });
  }

  /** A fetch is throttled and may take minutes, so what ends the wait is its node's death. */
  private void fetch(RepairTask remedy, int earlierFailures, BooleanSupplier isOutdated)
      throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture<?> fetched = nodes.fetch(remedy, earlierFailures);
    while (true) {
      try {
        environment.await(fetched, CHECK_EVERY);
        return;
      } catch (TimeoutException e) {
        NodeRecord target = leadership.state().nodes().named(remedy.target().name());
        if (target == null || !target.alive() || !leadership.holds() || isOutdated.getAsBoolean()) {
          fetched.cancel(false);
          throw e;
        }
      }
    }
  }

  /** Has no timeout: until the change is settled, the new copy must not be taken for surplus. */
  private boolean list(RepairTask remedy) throws InterruptedException, ExecutionException {
    var move =
        MoveCopies.newBuilder()
            .setSegment(remedy.segment().id().toProto())
            .addAllExpected(remedy.segment().nodes())
            .addAllNodes(remedy.nodesAfter());
    Outcome outcome = files.submit(Command.newBuilder().setMoveCopies(move)).get();
    remedy.segment().nodes().stream()
        .filter(node -> !remedy.nodesAfter().contains(node))
        .forEach(inventories::hasSurplus);
    return outcome == Outcome.OK;
  }
}
