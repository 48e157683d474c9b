package io.refloat.backup;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits how many files a server copies at once, in order of arrival. A copy to a place that hangs
 * cannot be ended, so while all stand still, a place that has no lane gets an extra one.
 * Thread-safe.
 */
final class CopyLanes {
  private static final Duration STILL_AFTER = Duration.ofSeconds(5);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final int limit;
  private final Environment environment;
  private final List<Lane> waiting = new ArrayList<>();
  private final List<Lane> taken = new ArrayList<>();

  CopyLanes(int limit, Environment environment) {
    this.limit = limit;
    this.environment = environment;
  }

  /** The right to copy one file. */
  final class Lane implements AutoCloseable {
    private final String place;
    private final Signal granted = new Signal(environment);
    private volatile long movedNanos;

    private Lane(String place) {
      this.place = place;
    }

    void moved() {
      movedNanos = environment.nanos();
    }

    private boolean standsStill() {
      return environment.since(movedNanos).compareTo(STILL_AFTER) >= 0;
    }

    @Override
    public void close() {
      release(this);
    }
  }

  /** Waits for its turn. */
  Lane take(String place) throws InterruptedIOException {
    var lane = new Lane(place);
    synchronized (this) {
      waiting.add(lane);
    }
    try {
      do {
        grant();
      } while (!lane.granted.await(LOOK_EVERY));
      return lane;
    } catch (InterruptedException _) {
      lane.close();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting to copy");
    }
  }

  private synchronized void release(Lane lane) {
    waiting.remove(lane);
    taken.remove(lane);
    grant();
  }

  private synchronized void grant() {
    for (Lane lane : List.copyOf(waiting)) {
      if (hasRoomFor(lane.place)) {
        waiting.remove(lane);
        taken.add(lane);
        lane.moved();
        lane.granted.raise();
      }
    }
  }

  /** No place gets every lane, so that one which hangs or crawls costs the others no wait. */
  private boolean hasRoomFor(String place) {
    long own = taken.stream().filter(it -> it.place.equals(place)).count();
    return taken.size() < limit
        ? own < limit - 1
        : own == 0 && taken.stream().allMatch(Lane::standsStill);
  }
}
