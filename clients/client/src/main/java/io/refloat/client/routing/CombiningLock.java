package io.refloat.client.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The router's lock. State changes in a turn, one at a time, and what must then be sent or
 * completed happens after the lock is released.
 *
 * <p>New requests do not wait for the lock, but are left for whoever has it. On a busy machine a
 * thread that has waited must wait again for a core, and all behind it with it; a lock taken for
 * each request then lets through a few thousand a second, however briefly it is held. For the same
 * reason only one of the network's threads at a time waits with answers.
 */
final class CombiningLock {
  /** Beyond this, callers wait for the lock after all. */
  private static final long MAX_LEFT_BYTES = 16 << 20;

  /** A batch is worth the wait, and is sent by its own thread rather than all by the holder. */
  private static final long LARGEST_LEFT_EVENT_BYTES = 128 << 10;

  /** Some microseconds: longer than most turns, and less than it costs to sleep and be woken. */
  private static final int SPINS = 256;

  /** Twice what was enough in trials. See journal/bugs/errors-of-the-jvm-strand-requests.md. */
  private static final int SPARE_FRAMES = 64;

  private final ReentrantLock lock = new ReentrantLock();
  private final Runnable endOfEach;
  private final Queue<Left> left = new ConcurrentLinkedQueue<>();
  private final AtomicLong leftBytes = new AtomicLong();
  private final Queue<Runnable> together = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean oneIsWaiting = new AtomicBoolean();
  private List<Runnable> effects = new ArrayList<>();

  private record Left(Runnable event, long bytes) {}

  CombiningLock(Runnable endOfEach) {
    this.endOfEach = endOfEach;
  }

  /** Runs an event on this thread, after all that were left before it. */
  void take(Runnable event) {
    requireStack(SPARE_FRAMES);
    spinOrWaitForLock();
    runAndUnlock(event);
    runWhatIsLeft();
  }

  /** Overflows now, rather than as the lock is taken or released, which would keep it for good. */
  private static void requireStack(int frames) {
    if (frames > 0) {
      requireStack(frames - 1);
    }
  }

  private void spinOrWaitForLock() {
    for (int i = 0; i < SPINS; i++) {
      if (!lock.isLocked() && lock.tryLock()) {
        return;
      }
      Thread.onSpinWait();
    }
    lock.lock();
  }

  /** Runs an event that holds so much memory, now or as soon as the present turn is over. */
  void takeOrLeave(long bytes, Runnable event) {
    if (bytes > LARGEST_LEFT_EVENT_BYTES) {
      take(event);
      return;
    }
    requireStack(SPARE_FRAMES);
    left.add(new Left(event, bytes));
    if (leftBytes.addAndGet(bytes) > MAX_LEFT_BYTES) {
      take(() -> {});
    } else {
      runWhatIsLeft();
    }
  }

  /**
   * Runs an event in a turn of this thread, or of another that is already waiting here. Unlike one
   * that is left, it never falls to an application's thread, on which callbacks could nest without
   * end.
   */
  void takeTogether(long bytes, Runnable event) {
    if (bytes > LARGEST_LEFT_EVENT_BYTES) {
      take(event);
      return;
    }
    together.add(event);
    if (oneIsWaiting.compareAndSet(false, true)) {
      try {
        take(this::runTogether);
      } catch (OutOfMemoryError e) {
        oneIsWaiting.set(false);
        throw e;
      }
    }
  }

  private void runTogether() {
    oneIsWaiting.set(false);
    for (Runnable each = together.poll(); each != null; each = together.poll()) {
      runAlone(each);
    }
  }

  /** Called only in a turn. */
  void afterwards(Runnable effect) {
    effects.add(effect);
  }

  /** Whoever has the lock comes here after releasing it, so nothing is left for long. */
  private void runWhatIsLeft() {
    while (!left.isEmpty() && lock.tryLock()) {
      runAndUnlock(() -> {});
    }
  }

  private void runAndUnlock(Runnable event) {
    List<Runnable> due;
    long freed = 0;
    try {
      for (Left each = left.poll(); each != null; each = left.poll()) {
        freed += each.bytes();
        runAlone(each.event());
      }
      runAlone(event);
      runAlone(endOfEach);
      due = effects;
      effects = new ArrayList<>();
    } finally {
      // Only now, so that the bound on what is left also bounds the length of a turn.
      leftBytes.addAndGet(-freed);
      lock.unlock();
    }
    due.forEach(CombiningLock::runAlone);
  }

  /** The rest of a turn is other callers' work, and its thread may be any of theirs. */
  private static void runAlone(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
