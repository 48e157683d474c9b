package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;

/**
 * Keeps flushing and compacting a table, and cancels some of that. No client can tell, so the
 * load's checks need not know of it; and the run's end demands that nothing is left half done.
 */
final class MaintenanceLoad {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private MaintenanceLoad() {}

  static void runFor(Duration length, SimulatedNode driver, Admin admin, String table) {
    for (long start = driver.nanos(); driver.since(start).compareTo(length) < 0; ) {
      try {
        long id =
            admin.submit(
                driver.random().nextInt(3) == 0
                    ? OperationRequest.flushTable(table)
                    : OperationRequest.compactTable(table));
        driver.sleep(Duration.ofMillis(driver.random().nextLong(LONGEST_WAIT.toMillis())));
        admin.cancel(id);
      } catch (RefloatException e) {
        if (e.code() != RefloatException.Code.TIMED_OUT
            && e.code() != RefloatException.Code.OVERLOADED) {
          throw e;
        }
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
