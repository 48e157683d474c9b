package io.refloat.environment;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** What one process knows of {@link SilentNodes}. Safe to use from any thread. */
public final class SilenceFeed {
  private final List<Consumer<SilentNodes>> listeners = new CopyOnWriteArrayList<>();
  private volatile SilentNodes current = SilentNodes.NONE;

  /** Cheap enough to ask for each request. */
  public SilentNodes current() {
    return current;
  }

  /**
   * Has {@code listener}, which must not block, hear of each later change, in order. Running the
   * result ends that.
   */
  public Runnable subscribe(Consumer<SilentNodes> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Replaces all that was known. */
  public synchronized void publish(SilentNodes now) {
    if (!now.equals(current)) {
      current = now;
      listeners.forEach(listener -> listener.accept(now));
    }
  }
}
