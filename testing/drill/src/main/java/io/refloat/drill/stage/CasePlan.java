package io.refloat.drill.stage;

import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadSchema;
import java.time.Duration;

/**
 * What the cases have in common, in a drill that sets a time of trouble beside the calm before it.
 *
 * @param writesPerSecond of the well-behaved load, which {@code clients} share
 * @param warmUp whose second half is the calm
 * @param hold the length of the trouble
 */
public record CasePlan(
    Shape shape,
    int writesPerSecond,
    int clients,
    Duration warmUp,
    Duration hold,
    NodeOptions options) {
  public CasePlan {
    if (writesPerSecond < 1) {
      throw new IllegalArgumentException("the live load must be above zero");
    }
    if (warmUp.toSeconds() < 2 || hold.toSeconds() < 1) {
      throw new IllegalArgumentException("the warm-up takes at least 2 s, and the trouble 1 s");
    }
  }

  public LoadPlan load(long seed) {
    return shape
        .load(seed)
        .withWritesPerSecond(writesPerSecond)
        .withClients(clients)
        .withSchema(LoadSchema.KEPT_FOR_A_WEEK);
  }

  /** Starts the traffic, and gives the calm. A pause follows, or trouble would catch its end. */
  public Window warmUp(DrillRun run, Load load) throws InterruptedException {
    load.startTraffic();
    run.pass(warmUp.dividedBy(2), "warming up");
    long from = load.now();
    run.pass(warmUp.dividedBy(2), "live traffic in the calm");
    var calm = new Window(from, load.now());
    Thread.sleep(Duration.ofSeconds(1));
    return calm;
  }
}
