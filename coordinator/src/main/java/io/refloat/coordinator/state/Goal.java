package io.refloat.coordinator.state;

/** What procedures want of a shard. They say so and wait; its assignment does the rest. */
public sealed interface Goal {

  /** Whether the shard should serve. */
  default boolean isServing() {
    return !(this instanceof Closed || this instanceof Discarded);
  }

  /** Serving, on whichever server. */
  record Open() implements Goal {}

  /** Serving, while it flushes what it has in memory. Becomes {@link Flushed} once it has. */
  record Flush(long request) implements Goal {}

  /** Serving, and that flush is done. */
  record Flushed(long request) implements Goal {}

  /** Whether it is wanted without the shard's lock, so that whoever has that may replace it. */
  default boolean isMaintenance() {
    return this instanceof Maintain || this instanceof Maintained;
  }

  /** Serving, while it flushes and perhaps compacts. Becomes {@link Maintained} once it has. */
  record Maintain(long request, boolean compact) implements Goal {}

  /** Serving, and that maintenance is done. */
  record Maintained(long request) implements Goal {}

  /**
   * Opened anew, on {@code server} if it can take the shard and otherwise elsewhere. Becomes {@link
   * Open} once a server has been chosen.
   */
  record OpenOn(Incarnation server) implements Goal {}

  /** Closed, keeping every edit. */
  record Closed() implements Goal {}

  /** Closed for good, so that nothing need be flushed. */
  record Discarded() implements Goal {}
}
