package io.refloat.drill.sideload;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.drill.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Uses tokens again, long after and across takeovers. With its own request a token must name the
 * operation that it named before. With another request it must never pass for that one's success.
 */
public final class ReusedTokens {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final SideLoad load;
  private final Admin admin;
  private final List<Used> used = new ArrayList<>();

  /** The creation of a table, whose name was the token. */
  private record Used(String table, long operation) {}

  private ReusedTokens(SideLoad load) {
    this.load = load;
    admin = load.connect().admin();
  }

  public static void start(SideLoad load) {
    load.repeat(1, PAUSE, new ReusedTokens(load)::round);
  }

  private void round(RandomGenerator random) {
    String table = load.newTableName();
    used.add(new Used(table, admin.run(creationOf(table)).getId()));
    Used earlier = used.get(random.nextInt(used.size()));
    long again = admin.submit(creationOf(earlier.table()));
    if (again != earlier.operation()) {
      load.broke(Promise.WHOLE_OPERATIONS, earlier + " ran again, as operation " + again);
    }
    OperationRequest drop = OperationRequest.dropTable(table);
    boolean completed = completes(drop.withToken(earlier.table()));
    if (completed == admin.tables().stream().anyMatch(it -> it.name().equals(table))) {
      load.broke(
          Promise.WHOLE_OPERATIONS,
          "a drop of %s with the token of %s %s"
              .formatted(
                  table,
                  earlier,
                  completed ? "completed, and dropped nothing" : "was refused, and dropped it"));
    }
    load.noteChecked();
    if (!completed) {
      admin.submit(drop);
    }
  }

  private static OperationRequest creationOf(String table) {
    return SideLoad.creation(table, 1).withToken(table);
  }

  private boolean completes(OperationRequest request) {
    try {
      admin.run(request);
      return true;
    } catch (RefloatException e) {
      if (load.isPassing(e) || e.effect() != RefloatException.Effect.NONE) {
        throw e;
      }
      return false;
    }
  }
}
