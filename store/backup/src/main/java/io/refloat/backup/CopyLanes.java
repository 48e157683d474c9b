package io.refloat.backup;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.protocol.backup.CopyFilesRequest;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;

/**
 * Limits how many files a server copies at once. The operation with the fewest lanes goes first,
 * and one that has long had none takes one from another that has several. A copy to a place that
 * hangs cannot be ended, so while all stand still, a place that has no lane gets an extra one.
 * Thread-safe.
 */
final class CopyLanes {
  private static final Duration STILL_AFTER = Duration.ofSeconds(5);
  private static final Duration RECALL_AFTER = Duration.ofSeconds(5);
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
    private final CopyFilesRequest operation;
    private final Signal granted = new Signal(environment);
    private volatile long movedNanos;
    private volatile boolean isRecalled;
    private Deadline patience = Deadline.after(environment, RECALL_AFTER);

    private Lane(CopyFilesRequest operation) {
      this.operation = operation;
    }

    /** Ends the copy by throwing, once the lane {@link #isRecalled}. */
    void moved() {
      movedNanos = environment.nanos();
      if (isRecalled) {
        throw new CancellationException("another operation needs this lane");
      }
    }

    /** Whether its file is to be begun again, in another lane. */
    boolean isRecalled() {
      return isRecalled;
    }

    private boolean standsStill() {
      return environment.since(movedNanos).compareTo(STILL_AFTER) >= 0;
    }

    @Override
    public void close() {
      release(this);
    }
  }

  /** Waits for its turn. An operation is known by what its batches have in common. */
  Lane take(CopyFilesRequest operation) throws InterruptedIOException {
    var lane = new Lane(operation);
    synchronized (this) {
      waiting.add(lane);
    }
    try {
      do {
        grant();
        recallFor(lane);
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
    var neediest = Comparator.comparingInt((Lane it) -> sameOperation(taken, it).size());
    for (Lane lane : waiting.stream().sorted(neediest).toList()) {
      if (hasRoomFor(lane.operation.getWhere())) {
        waiting.remove(lane);
        taken.add(lane);
        lane.moved();
        lane.granted.raise();
      }
    }
  }

  /** The latest loses the least. An operation keeps its earliest lane, so each one gets on. */
  private synchronized void recallFor(Lane lane) {
    if (lane.patience.hasPassed()
        && sameOperation(waiting, lane).indexOf(lane) == 0
        && sameOperation(taken, lane).isEmpty()) {
      lane.patience = Deadline.after(environment, RECALL_AFTER);
      List<Lane> staying = taken.stream().filter(it -> !it.isRecalled).toList();
      staying.reversed().stream()
          .filter(it -> sameOperation(staying, it).size() > 1)
          .findFirst()
          .ifPresent(it -> it.isRecalled = true);
    }
  }

  private static List<Lane> sameOperation(List<Lane> lanes, Lane lane) {
    return lanes.stream().filter(it -> it.operation.equals(lane.operation)).toList();
  }

  /** No place gets every lane, so that one which hangs or crawls costs the others no wait. */
  private boolean hasRoomFor(String place) {
    long own = taken.stream().filter(it -> it.operation.getWhere().equals(place)).count();
    return taken.size() < limit
        ? own < limit - 1
        : own == 0 && taken.stream().allMatch(Lane::standsStill);
  }
}
