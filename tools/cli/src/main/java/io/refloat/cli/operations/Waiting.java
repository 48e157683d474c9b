package io.refloat.cli.operations;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Output;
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
    boolean asWanted = operation.getState() == wanted;
    output.result(view, () -> asWanted ? view.summary() + "." : "");
    if (!asWanted) {
      throw new CommandFailure(
          view.summary() + (view.reason() == null ? "" : ": " + view.reason()));
    }
  }
}
