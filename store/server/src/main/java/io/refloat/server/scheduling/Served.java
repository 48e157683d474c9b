package io.refloat.server.scheduling;

/** Some items of one flow that have just been answered, and not refused. */
final class Served {
  int items;

  /** Those of them that had waited for something else than this server, such as their shard. */
  int again;

  /** Of the others, since they were made. */
  long longestWaitNanos;

  /** How long the caller of that one would have waited in all. */
  long timeoutNanos;
}
