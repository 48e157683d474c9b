package io.refloat.client.routing;

/** How a request's caller takes its answer. */
enum Manner {
  /** It goes on meanwhile, so a write may wait for others and for its server's beat. */
  PATIENT,
  /** It has a future, but {@linkplain ClosedLoops seems to wait} for it. */
  LOOPING,
  /** It sends no more until it has the answer. */
  AWAITED,
  /** The same for a part of long work, which waits an overload out where others are refused. */
  BULK;

  boolean isAwaited() {
    return this == AWAITED || this == BULK;
  }
}
