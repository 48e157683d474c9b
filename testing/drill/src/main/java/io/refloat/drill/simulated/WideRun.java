package io.refloat.drill.simulated;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Violation;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.model.ModelFigures;
import io.refloat.drill.model.ModelLoad;
import io.refloat.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seed's second run. The faults and the recorded load are those of a {@link SimulatedRun}, but
 * with many clients and a small heap, and beside them the whole data model is checked against a
 * simple one. It is a run of its own so that its large rows cannot mask what the first would find.
 */
public final class WideRun {
  private static final Logger log = LoggerFactory.getLogger(WideRun.class);

  private final SimulatedRun run;
  private final Breadth breadth;
  private final SimulatedNode driver;
  private final ReplyTap tap;

  /**
   * How much wide runs did.
   *
   * @param laterMapPages that clients fetched after a first
   * @param gatheredWrites that came in on a server's beat
   */
  public record Figures(ModelFigures model, long laterMapPages, long gatheredWrites) {
    static final Figures NOTHING = new Figures(ModelFigures.NOTHING, 0, 0);

    Figures plus(Figures other) {
      return new Figures(
          model.plus(other.model),
          laterMapPages + other.laterMapPages,
          gatheredWrites + other.gatheredWrites);
    }
  }

  private WideRun(SimulatedRun run, Breadth breadth) {
    this.run = run;
    this.breadth = breadth;
    driver = run.store.simulation.driver();
    tap = new ReplyTap(driver.network());
    log.info("The wide run has {}", breadth);
  }

  /** Throws an {@link AssertionError} that names the seed and the first broken promise. */
  public static Figures of(long seed) {
    Breadth breadth = Breadth.draw(seed);
    return SimulatedRun.simulate(
            seed, breadth.heapBytes(), run -> new WideRun(run, breadth).perform())
        .value();
  }

  private Figures perform() throws InterruptedException {
    run.awaitStart();
    ClientOptions hasty = ClientOptions.DEFAULT.withTimeout(run.knobs.clientTimeout());
    LoadPlan plan = run.loadPlan().withClients(breadth.clients());
    // The model gives up a row when a write to it times out, so its clients are patient.
    try (Load load = Load.create(driver, connect(hasty), plan);
        var model =
            new ModelLoad(driver, connect(DrillClients.OPTIONS), breadth.model(), this::fail)) {
      new TimeWatch(run.store, model.timeOff()).start();
      model.start();
      ClockFaults.start(run.store, run.knobs, run.seed, SimulatedRun.FAULTS_FOR);
      run.sufferFaults(load, plan);
      model.readAll();
      run.comeToRest();
      run.restartEverything();
      model.readAll();
      SimulatedRun.requireNoViolation(load.verify());
      return new Figures(model.figures(), tap.laterMapPages, tap.gatheredWrites);
    }
  }

  private List<RefloatClient> connect(ClientOptions options) {
    return Stream.generate(() -> RefloatClient.connect(run.store.addresses(), options, tap, driver))
        .limit(breadth.clients())
        .toList();
  }

  /** On a thread of its own, which ends the run at once. */
  private void fail(Violation violation) {
    driver.start(
        "model",
        () -> {
          throw new AssertionError(violation);
        });
  }
}
