package io.refloat.environment;

import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Lets calls that compute for long go on one at a time, with a pause before each.
 *
 * <p>A carrier of virtual threads keeps to one of its queues for as long as that is not empty.
 * Costly calls that only yielded, or slept side by side, would keep theirs full, and a call in any
 * other would never run. See journal/bugs/costly-filters-starved-the-gateway.md.
 */
public final class ComputeTurns {
  /** Long enough for a carrier to find its queue empty, and far shorter than a turn. */
  private static final Duration PAUSE = Duration.ofNanos(100_000);

  private final Semaphore next = new Semaphore(1, true);
  private final Environment environment;

  public ComputeTurns(Environment environment) {
    this.environment = environment;
  }

  /** Gives the processor up until all who asked earlier have begun their turns. */
  public void await() throws InterruptedException {
    next.acquire();
    try {
      environment.sleep(PAUSE);
    } finally {
      next.release();
    }
  }
}
