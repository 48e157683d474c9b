package io.refloat.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** The cluster that a process belongs to. It is learned once, and never changes. Thread-safe. */
public final class ClusterBinding {
  /** In place of an id that is not known yet. */
  public static final long UNKNOWN = 0;

  private final AtomicLong id = new AtomicLong(UNKNOWN);

  /** The cluster's id, or {@link #UNKNOWN}. */
  public long id() {
    return id.get();
  }

  /**
   * Learns the id. Learning it again, or learning {@link #UNKNOWN}, changes nothing.
   *
   * @throws IllegalStateException if it belongs to another cluster already
   */
  public void bindTo(long clusterId) {
    id.compareAndSet(UNKNOWN, clusterId);
    if (isForeign(clusterId)) {
      throw new IllegalStateException(
          "this process belongs to cluster " + id() + ", not to cluster " + clusterId);
    }
  }

  /** Whether it is certain that {@code clusterId} is not this process's. */
  public boolean isForeign(long clusterId) {
    return clusterId != UNKNOWN && id() != UNKNOWN && clusterId != id();
  }
}
