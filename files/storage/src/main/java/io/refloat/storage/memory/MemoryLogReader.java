package io.refloat.storage.memory;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.storage.LogReader;
import java.time.Duration;

/** Follows a log in memory. */
final class MemoryLogReader implements LogReader {
  private final MemoryStorage client;
  private final Environment environment;
  private final StoredLog log;
  private final Signal grown;
  private final long end;
  private long position;

  MemoryLogReader(
      MemoryStorage client, Environment environment, StoredLog log, long from, long end) {
    this.client = client;
    this.environment = environment;
    this.log = log;
    this.grown = new Signal(environment);
    this.position = from;
    this.end = end;
  }

  @Override
  public Next next(Duration wait) {
    long start = environment.nanos();
    while (true) {
      Next next =
          client.carryOut(Faults.Call.READ_LOG, log.name(), () -> log.read(position, end, grown));
      if (next instanceof Entries found) {
        position += found.entries().size();
      }
      Duration left = wait.minus(environment.since(start));
      if (!(next instanceof Idle) || !left.isPositive()) {
        return next;
      }
      try {
        grown.await(left);
      } catch (InterruptedException e) {
        throw MemoryStorage.interrupted(e);
      }
    }
  }

  @Override
  public void close() {}
}
