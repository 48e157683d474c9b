package io.refloat.storage;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * Finds out whether storage answers calls by name. An open log needs only the nodes that hold it,
 * so a process that is cut off from the rest has a healthy log, yet can open, create and fence
 * nothing. Thread-safe.
 */
public final class StorageProbe implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);

  private final SharedStorage storage;
  private final Environment environment;
  private final Thread thread;
  private volatile long answeredNanos;
  private volatile Duration pause = EVERY;

  /** Probes from now until it is closed. */
  public StorageProbe(SharedStorage storage, Environment environment) {
    this.storage = storage;
    this.environment = environment;
    this.answeredNanos = environment.nanos();
    // Behind the requests of an overloaded process, its own delay would pass for that of storage.
    this.thread = environment.startDedicated("storage-probe", this::probeUntilInterrupted);
  }

  /** How long an answer has been overdue, or zero. */
  public Duration unansweredFor() {
    Duration overdue = environment.since(answeredNanos).minus(pause);
    return overdue.isNegative() ? Duration.ZERO : overdue;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void probeUntilInterrupted() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        environment.sleep(pause);
        probe();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void probe() {
    try {
      storage.probe();
      answeredNanos = environment.nanos();
      pause = environment.stretched(EVERY, 3);
    } catch (StorageException e) {
      // The answer stays overdue, which is all that there is to tell.
    }
  }
}
