package io.refloat.coordinator.detection;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has storage prepare the fences of suspected nodes' logs while their verdict is awaited. If the
 * suspicion is false, each writer is held up for as long as a new segment takes. Once the verdict
 * is in, the fences begin here too, so that they need not wait for its record. Thread-safe.
 */
public final class FencePreparer {
  private static final Logger log = LoggerFactory.getLogger(FencePreparer.class);

  private final SharedStorage storage;
  private final ClusterTopology topology;
  private final Environment environment;

  /** So that a rack which flaps does not keep its writers making segments. */
  private final Duration betweenPreparations;

  private final Duration fencesKeptFor;
  private final BiConsumer<StoragePath, List<Span>> onSealed;
  private final Metrics.Counter prepared;
  private final Map<StoragePath, Long> preparedAtNanos = new HashMap<>();
  private final Map<StoragePath, List<Span>> sealed = new LinkedHashMap<>();

  private final Map<StoragePath, Fence> fences = new HashMap<>();

  private record Fence(long begunNanos, CompletableFuture<FencedLog> result) {}

  /** {@code onSealed} is given each log with the spans that no fence will change. */
  public FencePreparer(
      SharedStorage storage,
      ClusterTopology topology,
      Environment environment,
      Timeouts timeouts,
      BiConsumer<StoragePath, List<Span>> onSealed) {
    this.onSealed = onSealed;
    this.storage = storage;
    this.topology = topology;
    this.environment = environment;
    this.betweenPreparations = timeouts.giveUp();
    this.fencesKeptFor = timeouts.silence();
    this.prepared =
        environment
            .metrics()
            .counter(
                "refloat_fences_prepared_total",
                "Logs that were sealed because their writers were suspected.");
  }

  /** For the servers among those addresses. Never blocks. */
  public void prepareForServersAt(Set<String> addresses) {
    if (isMinority(addresses)) {
      topology.logsAt(addresses).forEach(this::prepare);
    }
  }

  /**
   * Prepares the fences of the suspected servers, and begins those of the lost. Other nodes have
   * seconded that verdict, so it holds whether or not this coordinator is active. Never blocks.
   */
  public void actOn(SilentNodes silent) {
    if (isMinority(silent.suspected())) {
      topology.logsAt(silent.suspected()).forEach(this::prepare);
      topology.logsAt(silent.lost()).forEach(this::beginFence);
    }
  }

  /** No quick verdict follows what silences most servers. */
  private boolean isMinority(Set<String> addresses) {
    return 2 * topology.logsAt(addresses).size() <= topology.servers().size();
  }

  private synchronized void beginFence(StoragePath path) {
    forgetOldFences();
    fences.computeIfAbsent(
        path,
        _ ->
            new Fence(
                environment.nanos(),
                CompletableFuture.supplyAsync(
                    () -> storage.fenceExistingLog(path),
                    work -> environment.start("fence " + path, work))));
  }

  /** Waits for a fence that has just been begun here. Empty if there is none, or it has failed. */
  public Optional<FencedLog> awaitFence(StoragePath path) {
    Fence begun;
    synchronized (this) {
      forgetOldFences();
      begun = fences.get(path);
    }
    return begun == null
        ? Optional.empty()
        : begun.result().handle((fenced, _) -> Optional.ofNullable(fenced)).join();
  }

  private void forgetOldFences() {
    fences.values().removeIf(it -> environment.since(it.begunNanos()).compareTo(fencesKeptFor) > 0);
  }

  /** Never blocks. */
  public synchronized void prepare(StoragePath path) {
    long now = environment.nanos();
    preparedAtNanos.values().removeIf(at -> now - at > betweenPreparations.toNanos());
    sealed.keySet().retainAll(preparedAtNanos.keySet());
    if (preparedAtNanos.putIfAbsent(path, now) == null) {
      environment.start("prepare-fence", () -> run(path, now));
    }
  }

  /** What {@code onSealed} was given of late. */
  public synchronized Map<StoragePath, List<Span>> recentlySealed() {
    return new LinkedHashMap<>(sealed);
  }

  private void run(StoragePath path, long startNanos) {
    try {
      List<Span> spans = storage.prepareFence(path);
      synchronized (this) {
        sealed.put(path, spans);
      }
      onSealed.accept(path, spans);
      prepared.increment();
      log.info("Prepared the fence of {} in {} ms", path, environment.since(startNanos).toMillis());
    } catch (StorageException e) {
      log.info("Cannot prepare the fence of {}: {}", path, e.getMessage());
    }
  }
}
