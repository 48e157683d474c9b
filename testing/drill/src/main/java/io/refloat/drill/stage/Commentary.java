package io.refloat.drill.stage;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.drill.DrillRun;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;

/** Runs an operation that may take long, and says every few seconds how far it has got. */
public final class Commentary {
  private static final Duration EVERY = Duration.ofSeconds(5);

  private Commentary() {}

  /** Gives its id once it has completed, and throws if it is rolled back. */
  public static long run(DrillRun run, Admin admin, OperationRequest request) {
    long id = admin.submit(request);
    Operation operation = admin.await(id, EVERY);
    for (; !Admin.hasEnded(operation); operation = admin.await(id, EVERY)) {
      run.step(
          "  %s: %s; %,d shards are offline %s"
              .formatted(
                  operation.getDescription(),
                  operation.getStep(),
                  admin.status().getOfflineShards(),
                  operation.getReason()));
    }
    if (operation.getState() != Operation.State.COMPLETED) {
      throw new IllegalStateException(
          "could not %s: %s".formatted(operation.getDescription(), operation.getReason()));
    }
    return id;
  }
}
