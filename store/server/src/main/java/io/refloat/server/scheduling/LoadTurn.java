package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One chunk of a bulk load, which is charged to its flow and paced as a large batch is. */
public final class LoadTurn implements AutoCloseable {
  /** Of its call. It waits for only a small part of that. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Flow flow;
  private final BulkPace pace;
  private final long bytes;
  private final boolean isPaced;
  private final long begunNanos;

  /** Blocks until the chunk may be written. */
  LoadTurn(Flow flow, long bytes, BulkPace pace, Environment environment) {
    this.flow = flow;
    this.pace = pace;
    this.bytes = bytes;
    long now = environment.nanos();
    flow.charge(Cost.ITEM + Cost.ofBytes(bytes), now);
    isPaced = pace.appliesTo(flow, false, now);
    var begun = new CompletableFuture<Long>();
    if (isPaced) {
      pace.submit(flow, TIMEOUT.toNanos(), begun::complete);
    }
    begunNanos = isPaced ? begun.join() : now;
  }

  @Override
  public void close() {
    flow.noteAnswers(1, 0, bytes, -1);
    if (isPaced) {
      pace.ended(flow, begunNanos);
    }
  }
}
