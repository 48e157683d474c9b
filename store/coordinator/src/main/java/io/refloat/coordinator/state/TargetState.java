package io.refloat.coordinator.state;

/** What procedures want of a shard. They say so and wait; its assignment does the rest. */
public sealed interface TargetState {

  /** Whether the shard should serve. */
  default boolean isServing() {
    return !(this instanceof Closed || this instanceof Discarded);
  }

  /** Serving, on whichever server. */
  record Open() implements TargetState {}

  /** Serving, while it flushes what it has in memory. Becomes {@link Flushed} once it has. */
  record Flush(long request) implements TargetState {}

  /** Serving, and that flush is done. */
  record Flushed(long request) implements TargetState {}

  /** Whether it is wanted without the shard's lock, so that whoever has that may replace it. */
  default boolean isMaintenance() {
    return this instanceof Maintain || this instanceof Maintained;
  }

  /** Serving, while it flushes and perhaps compacts. Becomes {@link Maintained} once it has. */
  record Maintain(long request, boolean compact) implements TargetState {}

  /** Serving, and that maintenance is done. */
  record Maintained(long request) implements TargetState {}

  /**
   * Opened anew, on {@code server} if it can take the shard and otherwise elsewhere. Becomes {@link
   * Open} once a server has been chosen.
   */
  record OpenOn(IncarnationId server) implements TargetState {}

  /** Closed, keeping every edit. */
  record Closed() implements TargetState {}

  /** Closed for good, so that nothing need be flushed. */
  record Discarded() implements TargetState {}
}
