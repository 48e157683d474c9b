package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.Archive;
import io.refloat.storage.StorageException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the active process can do more with storage than append. An open log needs only
 * the nodes that hold it, so its heartbeats go on when its writer can no longer fence or create
 * anything.
 */
final class StorageProbe implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(StorageProbe.class);
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** Longer than storage takes to get over the loss of a node of its own. */
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private final Environment environment;
  private final Archive<?, ?, ?> archive;
  private volatile long lastAnsweredAt;
  private volatile boolean closed;

  StorageProbe(Context<?, ?, ?> context) {
    this.environment = context.environment();
    this.archive = context.archive();
    this.lastAnsweredAt = environment.nanos();
    environment.start("procedure-storage-probe", this::run);
  }

  boolean isCutOff() {
    return environment.since(lastAnsweredAt).compareTo(PATIENCE) > 0;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void run() {
    try {
      for (environment.sleep(EVERY); !closed; environment.sleep(EVERY)) {
        probe();
      }
    } catch (InterruptedException e) {
      log.debug("No more probes of storage", e);
    }
  }

  private void probe() {
    try {
      archive.latestGeneration();
      lastAnsweredAt = environment.nanos();
    } catch (StorageException e) {
      log.debug("Storage did not answer a probe", e);
    }
  }
}
