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
    // Judged by what came before, so that a stream of small requests cannot starve a large one.
    if (inFlight.getAndAdd(requestBytes + OVERHEAD_BYTES) < limit) {
      return true;
    }
    leave(requestBytes);
    return false;
  }

  void leave(int requestBytes) {
    inFlight.addAndGet(-(requestBytes + OVERHEAD_BYTES));
  }
}
