package io.refloat.drill.fleet;

import static io.refloat.drill.stage.Units.ratio;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.fleet.FleetDrill.Cost;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs phases one after another, and keeps what each cost. */
final class PhaseCosts {
  private static final Logger log = LoggerFactory.getLogger(PhaseCosts.class);

  private final DrillRun run;
  private final Queries queries;
  private final List<Cost> costs = new ArrayList<>();

  /** What happens in one phase. */
  interface Work {
    void run() throws Exception;
  }

  PhaseCosts(DrillRun run, Queries queries) {
    this.run = run;
    this.queries = queries;
  }

  Cost phase(String name, Gauges coordinator, Work work) throws Exception {
    run.step("phase " + (costs.size() + 1) + ": " + name);
    queries.lately();
    Gauges.Reading before = coordinator.read();
    long start = System.nanoTime();
    work.run();
    Duration time = Environment.system().since(start);
    Gauges.Reading after = coordinator.read();
    WaitTimes waits = queries.lately();
    costs.add(
        new Cost(
            name,
            seconds(time),
            seconds(after.cpu().minus(before.cpu())),
            seconds(after.core().minus(before.core())),
            seconds(after.snapshots().minus(before.snapshots())),
            seconds(after.paused().minus(before.paused())),
            ratio(after.sent() - before.sent(), 1 << 20),
            waits.percentileMs(50),
            waits.longestMs()));
    log.info("{}", costs.getLast());
    return costs.getLast();
  }

  List<Cost> costs() {
    return List.copyOf(costs);
  }
}
