package io.refloat.shard.budget;

import io.refloat.environment.Deadline;
import io.refloat.shard.budget.MemoryBudget.Reservation;
import io.refloat.shard.budget.MemoryBudget.Use;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Counts the memory of work whose size is not known beforehand, and keeps a reservation that covers
 * it. The work charges for each block or cell just before it holds it. Several threads may work for
 * one meter.
 */
public final class MemoryMeter implements AutoCloseable {
  /** Reserved ahead, so that few charges take the budget's lock. */
  private static final long STEP_BYTES = 32 << 10;

  /** A read that holds more than this is a {@link Use#LARGE_READ}. */
  public static final long SMALL_READ_BYTES = 512 << 10;

  private static final Duration PAUSE = Duration.ofNanos(20_000);

  private final MemoryBudget budget;
  private final @Nullable Deadline deadline;
  private final long limit;
  private final long table;

  // The lock guards the rest. It is held while waiting for the budget.
  private final Lock lock = new ReentrantLock();
  private Use use;
  private Reservation reservation;
  private long reserved;
  private long used;
  private boolean closed;

  /** The work needs more memory than any one piece may have, however long it were to wait. */
  public static final class TooLargeException extends RuntimeException {
    private TooLargeException(long limit) {
      super("it needs over " + (limit >> 20) + " MiB, which is all that this server's heap allows");
    }
  }

  /** The work's deadline has passed. */
  public static final class LateException extends RuntimeException {
    private LateException() {
      super(null, null, false, false);
    }
  }

  private MemoryMeter(
      MemoryBudget budget, Use use, @Nullable Deadline deadline, long limit, long table) {
    this.table = table;
    this.budget = budget;
    this.use = use;
    this.deadline = deadline;
    this.limit = limit;
    this.reservation = budget.open(use, table);
  }

  /** For reading on behalf of a client. */
  public static MemoryMeter forRead(MemoryBudget budget, Deadline deadline) {
    return forRead(budget, deadline, 0);
  }

  /** The same for a read that may wait. Tables take turns at the memory. */
  public static MemoryMeter forRead(MemoryBudget budget, Deadline deadline, long table) {
    return new MemoryMeter(budget, Use.READ, deadline, budget.mostForOne(), table);
  }

  /** For work that can be done in smaller pieces if it proves too large. */
  public static MemoryMeter limited(MemoryBudget budget, Use use) {
    return new MemoryMeter(budget, use, null, budget.mostForOne(), 0);
  }

  /** For work that has to be done whatever it takes, and whose input is bounded elsewhere. */
  public static MemoryMeter unlimited(MemoryBudget budget, Use use) {
    return new MemoryMeter(budget, use, null, Long.MAX_VALUE, 0);
  }

  /**
   * Counts {@code bytes} more, and waits for the budget if it must.
   *
   * @throws CancellationException if the thread is interrupted, or the meter has been closed
   */
  public void charge(long bytes) {
    if (!charge(bytes, true)) {
      throw new LateException();
    }
  }

  /** Never waits for the budget. Counts nothing if it returns false. */
  public boolean tryCharge(long bytes) {
    return charge(bytes, false);
  }

  /**
   * Waits until {@code bytes} more are reserved, and half as much again as it holds. So work that
   * begins again whenever it is short does that only a few times.
   *
   * @param letGo refunds what it can, and is run if the work is to join the large reads. Those may
   *     wait for long, and must not sit on the memory of small ones meanwhile
   */
  public void awaitRoomFor(long bytes, Runnable letGo) {
    long wanted;
    lock.lock();
    try {
      long total = used + Math.min(bytes + used / 2, limit - used);
      if (use == Use.READ && total + STEP_BYTES > SMALL_READ_BYTES) {
        letGo.run();
        trim();
      }
      wanted = total - used;
    } finally {
      lock.unlock();
    }
    charge(wanted);
    refund(wanted);
  }

  /** Waits for other work, but like any wait here not past the deadline. */
  public void await(CompletableFuture<?> other) {
    try {
      if (deadline == null) {
        other.get();
      } else {
        deadline.environment().await(other, deadline.remaining());
      }
    } catch (TimeoutException _) {
      throw new LateException();
    } catch (InterruptedException _) {
      throw interrupted();
    } catch (ExecutionException e) {
      throw new IllegalStateException("what is waited for never fails", e);
    }
  }

  /**
   * Lets a client's long work give way to others'. A yield would not reach other processors'
   * queues.
   */
  public void pause() {
    if (deadline == null) {
      return;
    }
    checkDeadline();
    try {
      deadline.environment().sleep(PAUSE);
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  /** Ends the work if its deadline has passed. */
  public void checkDeadline() {
    if (deadline != null && deadline.hasPassed()) {
      throw new LateException();
    }
  }

  private static CancellationException interrupted() {
    Thread.currentThread().interrupt();
    return new CancellationException("interrupted while waiting");
  }

  /** The work no longer holds {@code bytes}. They stay reserved for what it does next. */
  public void refund(long bytes) {
    lock.lock();
    try {
      used -= bytes;
    } finally {
      lock.unlock();
    }
  }

  /** The most that it has needed since it was last trimmed. */
  public long reservedBytes() {
    lock.lock();
    try {
      return reserved;
    } finally {
      lock.unlock();
    }
  }

  /** Gives the budget back all that the work no longer holds. */
  public void trim() {
    lock.lock();
    try {
      if (reserved > used) {
        reserved = Math.max(used, 0);
        reservation.shrinkTo(reserved);
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      used = 0;
      trim();
    } finally {
      lock.unlock();
    }
  }

  private boolean charge(long bytes, boolean mayWait) {
    lock.lock();
    try {
      if (closed) {
        throw new CancellationException("the work is over");
      }
      if (bytes > limit - used) {
        throw new TooLargeException(limit);
      }
      boolean covered = used + bytes <= reserved || reserve(used + bytes + STEP_BYTES, mayWait);
      used += covered ? bytes : 0;
      return covered;
    } catch (InterruptedException _) {
      throw interrupted();
    } finally {
      lock.unlock();
    }
  }

  private boolean reserve(long total, boolean mayWait) throws InterruptedException {
    if (use == Use.READ && total > SMALL_READ_BYTES) {
      Reservation large = budget.open(Use.LARGE_READ, table);
      if (!grow(large, total, mayWait)) {
        return false;
      }
      reservation.close();
      reservation = large;
      use = Use.LARGE_READ;
    } else if (!grow(reservation, total - reserved, mayWait)) {
      return false;
    }
    reserved = total;
    return true;
  }

  private boolean grow(Reservation which, long more, boolean mayWait) throws InterruptedException {
    if (!mayWait) {
      return which.tryGrow(more);
    }
    if (deadline != null) {
      return which.grow(more, deadline);
    }
    which.grow(more);
    return true;
  }
}
