package io.refloat.fileservice.catalog.client;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * When a client may ask one member who leads. A thousand clients ask just when the catalog is least
 * able to answer, so each has one call at a time, which a member that does not lead holds until it
 * does. One that answers at once is asked ever more seldom. Its owner guards it.
 */
final class LocateThrottle {
  static final Duration HOLD = Duration.ofSeconds(2);

  private static final Backoff PAUSES = new Backoff(Duration.ofMillis(25), Duration.ofMillis(400));
  private static final int MOST_STRETCH = 4;

  private final Environment environment;
  private boolean underWay;
  private boolean unanswered;
  private int inARow;
  private long askedNanos;
  private Duration pause = Duration.ZERO;

  LocateThrottle(Environment environment) {
    this.environment = environment;
  }

  /** A member that we take for the leader has nothing new to say, and enough to do. */
  boolean isDue(boolean takenForLeader) {
    return inARow == 0 || (!underWay && hasPassed(takenForLeader ? HOLD : pause));
  }

  /** Returns how long the member may hold the call: not the first, which tells of the others. */
  Duration begin() {
    Duration hold = inARow == 0 ? Duration.ZERO : HOLD;
    inARow = hasPassed(HOLD) ? 1 : Math.min(inARow, Short.MAX_VALUE) + 1;
    pause = environment.stretched(PAUSES.after(inARow, environment.random()), MOST_STRETCH);
    askedNanos = environment.nanos();
    underWay = true;
    return hold;
  }

  /** A refused connection costs the member nothing, and we should notice soon when it is back. */
  void end(boolean answered) {
    inARow = answered ? inARow : 1;
    underWay = false;
    unanswered = !answered;
  }

  /**
   * A leader has been found, or lost. The member may die while it holds our call, and be back as
   * the next leader before that has timed out, so the next search does not wait for it.
   */
  void endSearch() {
    underWay = false;
    pause = Duration.ZERO;
  }

  /** Whether the last call that ended had no answer. */
  boolean isUnanswered() {
    return unanswered;
  }

  private boolean hasPassed(Duration time) {
    return environment.since(askedNanos).compareTo(time) >= 0;
  }
}
