package io.refloat.drill.load;

import io.refloat.client.RefloatClient;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.usage.Top;
import java.time.Duration;
import java.util.Optional;

/** Sees that a cluster which has been through faults still says who uses it. */
public final class UsageProbe {
  private static final String ROW = "a row that is only asked for";
  private static final int GETS_A_ROUND = 10;
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private UsageProbe() {}

  /** Reads one row until that is listed, and every live server reports. Says if it never is. */
  public static Optional<String> fault(Environment environment, RefloatClient client, String table)
      throws InterruptedException {
    var deadline = Deadline.after(environment, PATIENCE);
    while (true) {
      for (int get = 0; get < GETS_A_ROUND; get++) {
        var _ = client.table(table).get(ROW);
      }
      Top top = client.admin().top(Duration.ofSeconds(10), 500);
      if (top.getAwaitsUpgrade() || names(top, table)) {
        return Optional.empty();
      }
      if (deadline.hasPassed()) {
        return Optional.of(
            "top does not list a row that is being read, with %d of %d servers reporting"
                .formatted(top.getServersReporting(), top.getServersLiving()));
      }
      environment.sleep(BETWEEN_ROUNDS);
    }
  }

  private static boolean names(Top top, String table) {
    return top.getServersReporting() == top.getServersLiving()
        && top.getRowsList().stream()
            .anyMatch(it -> it.getTable().equals(table) && it.getKey().toStringUtf8().equals(ROW));
  }
}
