package io.refloat.cli.operations;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Output;
import io.refloat.cli.frame.Verdict;
import io.refloat.client.Admin;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;

/** Follows an operation to its end. */
final class Waiting {
  private static final Duration BETWEEN_UPDATES = Duration.ofMillis(500);

  private Waiting() {}

  /** Prints how the operation ended, and fails unless that was as {@code wanted}. */
  static void until(Operation.State wanted, Admin admin, long id, Output output) {
    Operation operation = admin.await(id, BETWEEN_UPDATES);
    while (!Admin.hasEnded(operation)) {
      output.progress(OperationView.of(operation).summary() + " " + operation.getStep());
      operation = admin.await(id, BETWEEN_UPDATES);
    }
    OperationView view = OperationView.of(operation);
    if (operation.getState() != wanted) {
      output.detailFailure(view);
      throw new CommandFailure(
          view.summary() + (view.reason() == null ? "" : ": " + view.reason()),
          wanted == Operation.State.COMPLETED ? Verdict.ROLLED_BACK : Verdict.INVALID);
    }
    output.result(view, () -> view.summary() + ".");
  }
}
