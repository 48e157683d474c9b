package io.refloat.server.maintenance;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes, or compactions, that are running: one at a time for a shard, each on a dedicated thread.
 * Nothing queues here, so each is chosen by the state of the server at the moment it can start. A
 * shard for which one has failed rests for a while before the next.
 */
final class BackgroundJobs {
  private static final Logger log = LoggerFactory.getLogger(BackgroundJobs.class);

  private static final Duration FORGET_FAILURES_AFTER = Duration.ofMinutes(10);

  private final String kind;
  private final Backoff backoff;
  private final Lifetime lifetime;
  private final Environment environment;
  private final Runnable oneEnded;
  private final LongAdder succeeded;
  private final Metrics.Timer times;
  private final Metrics.Counter failedRuns;

  // Guarded by this.
  private final Set<Epoch> running = new HashSet<>();
  private final Map<Epoch, Failures> failures = new HashMap<>();

  BackgroundJobs(
      String kind, Backoff backoff, Lifetime lifetime, Runnable oneEnded, LongAdder succeeded) {
    this.kind = kind;
    this.backoff = backoff;
    this.lifetime = lifetime;
    this.environment = lifetime.environment();
    this.oneEnded = oneEnded;
    this.succeeded = succeeded;
    Metrics metrics = environment.metrics();
    times =
        metrics.timer(
            "refloat_upkeep_seconds", "Flushes and compactions that succeeded.", "kind", kind);
    failedRuns =
        metrics.counter(
            "refloat_upkeep_failures_total", "Flushes and compactions that failed.", "kind", kind);
  }

  synchronized int running() {
    return running.size();
  }

  synchronized boolean isRunning(HostedShard shard) {
    return running.contains(shard.epoch());
  }

  /** Starts {@code work} unless {@code most} are running, or the shard is busy or resting. */
  boolean tryStart(HostedShard shard, int most, Lifetime.Work work) {
    if (!tryTakeTurn(shard.epoch(), most)) {
      return false;
    }
    lifetime.startDedicated(kind, () -> run(shard, work));
    return true;
  }

  private synchronized boolean tryTakeTurn(Epoch epoch, int most) {
    return running.size() < most && !isResting(epoch) && running.add(epoch);
  }

  synchronized boolean isResting(Epoch epoch) {
    Failures failed = failures.get(epoch);
    return failed != null
        && environment.since(failed.lastNanos()).compareTo(backoff.after(failed.count())) < 0;
  }

  private void run(HostedShard shard, Lifetime.Work work) throws InterruptedException {
    boolean done = false;
    try {
      long start = environment.nanos();
      work.run();
      times.record(environment.since(start));
      done = true;
      succeeded.increment();
    } catch (CancellationException | StorageException | CorruptDataException e) {
      // That storage is full has been said once, and need not be said for every shard.
      boolean full =
          e instanceof StorageException it && it.reason() == StorageException.Reason.FULL;
      if (!full && !shard.isLeaving() && !lifetime.isOver()) {
        failedRuns.increment();
        log.warn("A {} of {} failed, and will be tried again: {}", kind, shard.id(), e.toString());
      }
    }
    ended(shard.epoch(), done);
    oneEnded.run();
  }

  private synchronized void ended(Epoch epoch, boolean done) {
    running.remove(epoch);
    Failures before = failures.remove(epoch);
    if (!done) {
      failures.values().removeIf(this::isLongAgo);
      failures.put(
          epoch, new Failures(before == null ? 1 : before.count() + 1, environment.nanos()));
    }
  }

  private boolean isLongAgo(Failures failed) {
    return environment.since(failed.lastNanos()).compareTo(FORGET_FAILURES_AFTER) > 0;
  }

  private record Failures(int count, long lastNanos) {}
}
