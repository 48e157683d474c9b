package io.refloat.drill.simulated;

import io.refloat.environment.VersionRange;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A server or coordinator through all its restarts, with its own way to shared storage. */
final class Member<T> {
  private static final Duration STALL_POLL = Duration.ofMillis(50);
  private static final Duration AN_INSTANT = Duration.ofNanos(1);

  /** How long the file service's client keeps trying. */
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(15);

  /** Following a log is not among them, since a reader must ask for each new segment. */
  private static final Set<Faults.Call> NEED_NO_CATALOG =
      EnumSet.of(Faults.Call.APPEND, Faults.Call.READ_FILE);

  final String host;
  private final Simulation simulation;
  private final MemoryStorage storage;
  private final Duration latency;
  private final BiFunction<SimulatedNode, SharedStorage, T> launcher;

  private SimulatedNode process;
  private CompletableFuture<T> started = new CompletableFuture<>();
  private boolean dead = true;

  /** The cluster versions of the build that it is next started with. */
  VersionRange build = SimulatedUpgrade.NEXT_BUILD;

  /** The share of its calls to storage that fail. */
  double storageFailures;

  /** Whether its calls to storage hang. */
  boolean storageStalled;

  /** Whether those of its calls to storage that need the catalog hang, and then fail. */
  boolean catalogCut;

  @Nullable Trap trap;

  /** Whether some fault has hit it since it was last healed. */
  boolean struck;

  /** Is shown its calls to storage, each with the name, and says whether it has struck at one. */
  BiPredicate<Faults.Call, String> tripwire = (_, _) -> false;

  /** Goes off at the next call to storage of one kind, just before or just after its effect. */
  record Trap(Faults.Call call, boolean afterEffect, Runnable fault) {}

  Member(
      String host,
      Simulation simulation,
      MemoryStorage storage,
      Duration latency,
      BiFunction<SimulatedNode, SharedStorage, T> launcher) {
    this.host = host;
    this.simulation = simulation;
    this.storage = storage;
    this.latency = latency;
    this.launcher = launcher;
    this.process = simulation.node(host);
  }

  SimulatedNode process() {
    return process;
  }

  /** The node's code, unless it is dead or still starting. */
  Optional<T> running() {
    return dead || !started.isDone() ? Optional.empty() : Optional.of(started.join());
  }

  boolean isSound() {
    return !dead && !struck;
  }

  void kill() {
    dead = true;
    process.kill();
  }

  /** Starts it if it is dead, and otherwise resumes it. */
  void revive() {
    if (!dead) {
      process.resume();
      return;
    }
    dead = false;
    SimulatedNode next = simulation.node(host).supporting(build);
    MemoryStorage client = storage.connect(next);
    client.inject((call, name) -> fateOf(next, call, name));
    var result = new CompletableFuture<T>();
    process = next;
    started = result;
    next.start("main", () -> result.complete(launcher.apply(next, client)));
  }

  void heal() {
    struck = false;
    storageFailures = 0;
    storageStalled = false;
    catalogCut = false;
    trap = null;
    revive();
  }

  private Faults.Fate fateOf(SimulatedNode caller, Faults.Call call, String name)
      throws InterruptedException {
    while (storageStalled) {
      caller.sleep(STALL_POLL);
    }
    for (long start = caller.nanos(); catalogCut && !NEED_NO_CATALOG.contains(call); ) {
      if (caller.since(start).compareTo(CATALOG_PATIENCE) >= 0) {
        return new Faults.Fate.Refuse();
      }
      caller.sleep(STALL_POLL);
    }
    Trap armed = trap;
    if (armed != null && armed.call() == call) {
      trap = null;
      armed.fault().run();
      return struck(armed.afterEffect());
    }
    return tripwire.test(call, name)
        ? struck(simulation.random().nextBoolean())
        : Faults.random(caller, latency, storageFailures).fateOf(call, name);
  }

  /** A fault takes hold when the calling thread next waits, which this fate makes it do. */
  private static Faults.Fate struck(boolean afterEffect) {
    return afterEffect
        ? new Faults.Fate.Succeed(Duration.ZERO, AN_INSTANT)
        : new Faults.Fate.Succeed(AN_INSTANT, Duration.ZERO);
  }

  @Override
  public String toString() {
    return host;
  }
}
