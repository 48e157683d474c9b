package io.refloat.drill.simulated;

import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.Invariants;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.NotActiveException;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Checks the invariants at the end of docs/internals/hazards.md, while a run goes on and when it is
 * over.
 */
final class Watchdog {
  private static final Duration EVERY = Duration.ofMillis(100);
  private static final Duration ANSWER_WITHIN = Duration.ofMillis(300);

  /** Far more than a run needs. Procedures that undo each other's work write so many at once. */
  private static final long MOST_RECORDS = 200_000;

  /** Such a storm lets so little time pass that only a step can notice it. */
  private static final long MOST_STEPS_IN_A_SECOND = 50_000;

  private final SimulatedStore store;
  private final SimulatedNode driver;
  private final NamedFileWatch namedFiles;
  private final Map<ShardId, SequencedSet<Long>> flushers = new HashMap<>();
  private long second;
  private long stepsInThatSecond;

  Watchdog(SimulatedStore store) {
    this.store = store;
    this.driver = store.simulation.driver();
    namedFiles = new NamedFileWatch(store.storage, driver);
    store.watchSteps(
        (state, generation) -> {
          countStep();
          return namedFiles.stepped(state, generation);
        });
  }

  /** Starts a thread that ends the run at the first broken invariant. */
  Thread start() {
    return driver.start("watchdog", this::watch);
  }

  /**
   * Once no procedure is live, nothing may be left half done. The balancer may just have begun one.
   */
  void checkAtRest(Duration within) throws InterruptedException {
    for (long start = driver.nanos();
        driver.since(start).compareTo(within) < 0;
        driver.sleep(EVERY)) {
      Optional<ClusterImage> image =
          ask(Coordinator::imageAtRest)
              .orElseThrow(() -> new AssertionError("no coordinator is active"));
      if (image.isPresent()) {
        require(Invariants.leftovers(image.get()));
        return;
      }
    }
    throw new AssertionError("the cluster never comes to rest");
  }

  /** Files and logs of servers that no record names. In the end there must be none. */
  Set<String> strays() throws InterruptedException {
    Set<String> strays = stored();
    ClusterImage image = requireImage();
    strays.removeAll(image.namedFiles());
    namedFiles.filesInManifestsOf(image).forEach(strays::remove);
    for (ServerState server : image.servers()) {
      if (server.stage() == ServerState.Stage.LIVE) {
        strays.remove(StorageLayout.serverLog(server.incarnation().value()));
      }
    }
    return strays;
  }

  private void watch() {
    try {
      while (true) {
        checkNoneRunsAway();
        Optional<ClusterImage> image = image();
        if (image.isPresent()) {
          require(Invariants.violations(image.get()));
          image.get().shards().forEach(this::checkOneProcedureAtATime);
          namedFiles.sweepOnPaper(image.get(), stored());
        }
        driver.sleep(EVERY);
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  private void checkNoneRunsAway() {
    for (Member<Coordinator> member : store.coordinators) {
      if (member.running().filter(it -> it.status().recordsWritten() > MOST_RECORDS).isPresent()) {
        require(List.of(member + " writes records without end"));
      }
    }
  }

  private void countStep() {
    long now = store.simulation.elapsed().toSeconds();
    stepsInThatSecond = now == second ? stepsInThatSecond + 1 : 1;
    second = now;
    if (stepsInThatSecond == MOST_STEPS_IN_A_SECOND) {
      driver.start("watchdog", () -> require(List.of("a coordinator takes steps without end")));
    }
  }

  /** A flush is asked for under the shard's lock, which its procedure keeps until it ends. */
  private void checkOneProcedureAtATime(ShardState shard) {
    if (shard.goal() instanceof TargetState.Flush(long procedure)) {
      SequencedSet<Long> seen = flushers.computeIfAbsent(shard.id(), _ -> new LinkedHashSet<>());
      seen.add(procedure);
      if (seen.getLast() != procedure) {
        require(List.of("the procedures " + seen + " work on " + shard.id() + " at once"));
      }
    }
  }

  private ClusterImage requireImage() throws InterruptedException {
    return image().orElseThrow(() -> new AssertionError("no coordinator is active"));
  }

  private Optional<ClusterImage> image() throws InterruptedException {
    return ask(Coordinator::image);
  }

  private <T> Optional<T> ask(Function<Coordinator, CompletableFuture<T>> question)
      throws InterruptedException {
    for (Member<Coordinator> member : store.active()) {
      try {
        if (member.running().isPresent()) {
          return Optional.of(driver.await(question.apply(member.running().get()), ANSWER_WITHIN));
        }
      } catch (ExecutionException | TimeoutException | NotActiveException _) {
        // It is paused, cut off or deposed.
      }
    }
    return Optional.empty();
  }

  private Set<String> stored() {
    var names = new TreeSet<String>();
    for (String folder : StorageLayout.FOLDERS) {
      store.storage.list(folder, "", Integer.MAX_VALUE).stream()
          .map(StoragePath::name)
          .forEach(names::add);
    }
    return names;
  }

  private static void require(List<String> violations) {
    if (!violations.isEmpty()) {
      throw new AssertionError("broken invariant: " + String.join("; ", violations));
    }
  }
}
