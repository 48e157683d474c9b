package io.refloat.server.serving;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of requests in flight. One request is let in however large it is. */
final class Admission {
  /** What a request costs beyond its own bytes: a thread, and gRPC's state. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private final long limit;
  private final AtomicLong inFlight = new AtomicLong();

  Admission(long limitBytes) {
    this.limit = limitBytes;
  }

  boolean tryEnter(int requestBytes) {
    return tryTake(requestBytes + OVERHEAD_BYTES);
  }

  void leave(int requestBytes) {
    giveBack(requestBytes + OVERHEAD_BYTES);
  }

  boolean tryTake(long bytes) {
    // Judged by what came before, so that a stream of small requests cannot starve a large one.
    if (inFlight.getAndAdd(bytes) < limit) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  void giveBack(long bytes) {
    inFlight.addAndGet(-bytes);
  }
}
