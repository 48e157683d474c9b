package io.refloat.simulation;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One seeded run.
 *
 * {@snippet :
 * Simulation.run(seed, simulation -> {
 *   SimulatedNode node = simulation.node("server-1");
 *   node.start("main", () -> StorageServer.start(settings, node, node.network(), storage));
 *   simulation.driver().sleep(Duration.ofSeconds(90));
 *   node.kill();
 * });
 * }
 *
 * <p>Run one at a time in a JVM: two would meet on shared locks, such as the logger's.
 */
public final class Simulation {
  private static final Duration POLL = Duration.ofMillis(5);

  private final Scheduler scheduler;
  private final Links links;
  private final SimulatedNode driver;

  private Simulation(long seed) {
    scheduler = new Scheduler(new SplittableRandom(seed));
    links = new Links(scheduler);
    driver = node("driver");
  }

  /**
   * Runs {@code script} on a simulated thread until it returns. Anything that it or any other
   * simulated thread throws ends the run with an {@link AssertionError} that names the seed.
   *
   * @return a digest of the schedule, which is the same whenever the seed is
   */
  public static long run(long seed, Script script) {
    var simulation = new Simulation(seed);
    var ended = new CompletableFuture<Boolean>();
    simulation.driver.start("script", () -> simulation.perform(script, ended));
    try (var output = new HeldOutput()) {
      return simulation.scheduler.runUntil(
          () -> {
            output.passOn();
            return ended.isDone();
          });
    } catch (Scheduler.Halt halt) {
      Throwable cause = halt.getCause() == null ? halt : halt.getCause();
      throw new AssertionError(
          "seed %d, at %s: %s".formatted(seed, simulation.elapsed(), halt.getMessage()), cause);
    }
  }

  /** The node on which the script runs. */
  public SimulatedNode driver() {
    return driver;
  }

  /** A new process on {@code host}. To restart a node, kill it and ask for another. */
  public SimulatedNode node(String host) {
    return new SimulatedNode(host, scheduler, links);
  }

  /** Has every node believe that it is so short of processors. Work still takes no time. */
  public void showSlowdown(double slowdown) {
    scheduler.slowdown = slowdown;
  }

  /** The network between the hosts. */
  public Links links() {
    return links;
  }

  /** The run's randomness. */
  public RandomGenerator random() {
    return scheduler.random();
  }

  /** Virtual time since the run began. */
  public Duration elapsed() {
    return Duration.ofNanos(scheduler.now());
  }

  /**
   * Moves every clock on, as if all nodes had stood still together. Unlike a sleep, it costs
   * nothing for each time that a loop would have polled meanwhile.
   */
  public void skip(Duration time) {
    scheduler.skip(time);
  }

  /** Lets time pass until {@code condition} holds, and fails if that takes over {@code limit}. */
  public void await(String what, Duration limit, BooleanSupplier condition)
      throws InterruptedException {
    long start = driver.nanos();
    while (!condition.getAsBoolean()) {
      if (driver.since(start).compareTo(limit) > 0) {
        throw new AssertionError("waited " + limit + " in vain until " + what);
      }
      driver.sleep(POLL);
    }
  }

  private void perform(Script script, CompletableFuture<Boolean> ended) {
    try {
      script.run(this);
      ended.complete(true);
    } catch (Exception e) {
      scheduler.fail(Thread.currentThread(), e);
    }
  }

  /** What happens in a run. */
  public interface Script {
    void run(Simulation simulation) throws Exception;
  }
}
