package io.refloat.protocol;

import io.refloat.protocol.sockets.FileDescriptors;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Counts the connections that a process makes. A second one to a server only spares that some work,
 * so it gives way when the process runs short of descriptors for first ones. Thread-safe.
 */
final class SecondConnections {
  static final SecondConnections OF_THE_PROCESS =
      new SecondConnections(
          count ->
              count <= FileDescriptors.ALWAYS_ALLOWED / 2
                  || count <= FileDescriptors.roomForConnections(),
          System::nanoTime);

  /** So long no new one is made once none was left, or it would take what had just been freed. */
  private static final long SHORT_FOR_NANOS = Duration.ofMinutes(1).toNanos();

  /** The share that gives way then. Each that does fails the calls that it has left. */
  private static final int ONE_IN = 8;

  private final LongPredicate fits;
  private final LongSupplier nanos;

  // Guarded by this.
  private final Set<Runnable> seconds = new LinkedHashSet<>();
  private long firsts;
  private long shortUntilNanos;

  SecondConnections(LongPredicate fits, LongSupplier nanos) {
    this.fits = fits;
    this.nanos = nanos;
    shortUntilNanos = nanos.getAsLong();
  }

  /** Has the oldest second one give way, if need be. */
  void addFirst() {
    List<Runnable> giveWay;
    synchronized (this) {
      giveWay = takeOldest(fits.test(++firsts + seconds.size()) ? 0 : 1);
    }
    giveWay.forEach(Runnable::run);
  }

  /**
   * A connection has found no descriptor, since the program's other files take more than we left.
   */
  void ranOut() {
    List<Runnable> giveWay;
    synchronized (this) {
      shortUntilNanos = nanos.getAsLong() + SHORT_FOR_NANOS;
      giveWay = takeOldest(seconds.size() / ONE_IN + 1);
    }
    giveWay.forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeOldest(int most) {
    List<Runnable> oldest = seconds.stream().limit(most).toList();
    oldest.forEach(seconds::remove);
    return oldest;
  }

  synchronized void removeFirsts(int count) {
    firsts -= count;
  }

  synchronized boolean hasRoom() {
    return nanos.getAsLong() - shortUntilNanos >= 0 && fits.test(firsts + seconds.size() + 1);
  }

  /** {@code giveWay} must not block, and names the connection until it is removed. */
  synchronized void addSecond(Runnable giveWay) {
    seconds.add(giveWay);
  }

  synchronized void removeSecond(Runnable giveWay) {
    seconds.remove(giveWay);
  }
}
