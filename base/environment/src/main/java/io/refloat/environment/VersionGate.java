package io.refloat.environment;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What one process knows of its cluster's active version. That only rises, and processes hear of a
 * rise at different times, so each accepts at once whatever its build supports. Thread-safe.
 */
public final class VersionGate {
  private static final int UNKNOWN = 0;

  private final VersionRange supported;
  private final AtomicInteger active = new AtomicInteger(UNKNOWN);

  public VersionGate(VersionRange supported) {
    this.supported = supported;
  }

  public VersionRange supported() {
    return supported;
  }

  /** Empty until the process has been told. */
  public Optional<ClusterVersion> active() {
    int number = active.get();
    return number == UNKNOWN ? Optional.empty() : Optional.of(new ClusterVersion(number));
  }

  /** The same, or else the oldest at which this build runs. */
  public ClusterVersion activeAtLeast() {
    int number = active.get();
    return number == UNKNOWN ? supported.oldest() : new ClusterVersion(number);
  }

  /** Differs from all earlier results once the active version has been learned, or has risen. */
  public int mark() {
    return active.get();
  }

  /** Whether this process may write or send {@code feature}. */
  public boolean allows(Feature feature) {
    return activeAtLeast().allows(feature);
  }

  /**
   * Takes note that {@code version} is durably active, on the word of a coordinator, the catalog or
   * the node's own disk. If the build does not support it, changes nothing and returns false.
   */
  public boolean learn(ClusterVersion version) {
    if (!supported.contains(version)) {
      return false;
    }
    active.accumulateAndGet(version.number(), Math::max);
    return true;
  }
}
