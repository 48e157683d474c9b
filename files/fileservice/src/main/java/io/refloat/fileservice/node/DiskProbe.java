package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the disk still works, by writing, syncing, reading and listing something every
 * few seconds. Nothing else would, under data that nobody reads. Thread-safe.
 *
 * <p>Time is counted in the node's heartbeats, so a pause of the process is not held against it.
 */
final class DiskProbe implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(DiskProbe.class);
  private static final int BYTES = 512;

  private final Environment environment;
  private final CopyFolder folder;
  private final Duration limit;
  private final Thread prober;

  // Guarded by this.
  private Duration inThisStep = Duration.ZERO;
  private Duration failingFor = Duration.ZERO;
  private String failure = "";
  private boolean hung;
  private boolean dead;

  DiskProbe(Environment environment, Timeouts timeouts, CopyFolder folder) {
    this.environment = environment;
    this.folder = folder;
    this.limit = timeouts.deadDisk();
    this.prober = environment.startDedicated("disk-probe", () -> run(timeouts.silence()));
  }

  synchronized boolean isDead() {
    return dead;
  }

  /** The node has run for this much longer. */
  synchronized void count(Duration passed) {
    inThisStep = inThisStep.plus(passed);
    failingFor = failure.isEmpty() ? Duration.ZERO : failingFor.plus(passed);
    hung |= inThisStep.compareTo(limit) > 0;
    if (!dead && (hung || failingFor.compareTo(limit) > 0)) {
      dead = true;
      log.warn(
          "The disk counts as dead, and its copies will be made elsewhere: {}",
          hung ? "a call has taken over " + limit.toSeconds() + " s" : failure);
    }
  }

  @Override
  public void close() {
    prober.interrupt();
  }

  private void run(Duration every) {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        environment.sleep(every);
        begin();
        try {
          probe();
          end("");
        } catch (IOException | UncheckedIOException e) {
          end(e.toString());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void probe() throws IOException {
    folder.requireInPlace();
    stepDone();
    try (FileChannel file = folder.openProbe()) {
      var written = ByteBuffer.allocate(BYTES).putLong(0, environment.nanos());
      folder.disk().writeUnrationed(file, written.duplicate(), 0);
      stepDone();
      folder.disk().sync(file);
      stepDone();
      var read = ByteBuffer.allocate(BYTES);
      folder.disk().read(file, read, 0);
      if (!read.flip().equals(written)) {
        throw new IOException("it does not give back what was written");
      }
    } catch (IOException e) {
      if (!folder.disk().isForLackOfRoom(e)) {
        throw e;
      }
    }
  }

  private synchronized void begin() {
    hung = false;
    stepDone();
  }

  private synchronized void stepDone() {
    inThisStep = Duration.ZERO;
  }

  /** A success that comes too late does not count, or such a disk would never be replaced. */
  private synchronized void end(String failureIfAny) {
    stepDone();
    failure = failureIfAny;
    if (dead && !hung && failure.isEmpty()) {
      dead = false;
      failingFor = Duration.ZERO;
      log.info("The disk works again");
    }
  }
}
