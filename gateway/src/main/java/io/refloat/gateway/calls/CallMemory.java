package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.failure;

import io.grpc.Status;
import io.refloat.environment.Metrics;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds what all calls hold together. Nobody waits for memory, since a row's size is known only
 * once it has arrived. When there is no room, the calls that have been stalled for longest are
 * evicted, so that callers who do not read cannot keep others out. If none is stalled, the call
 * that asks is refused.
 */
public final class CallMemory {
  /** What a call is told, with {@code UNAVAILABLE}, if it is certain to have had no effect. */
  public static final String NOT_BEGUN =
      "the gateway has no room for another call, and has not begun this one; try again";

  private final long limitBytes;
  private final Metrics.Counter evictions;
  private final Metrics.Counter refusals;

  // Guarded by this, as are the accounts and their reservations.
  private final Set<Account> stalledOldestFirst = new LinkedHashSet<>();
  private volatile long usedBytes;

  CallMemory(long limitBytes, Metrics metrics) {
    this.limitBytes = limitBytes;
    String shed = "refloat_gateway_shed_total";
    String help = "Calls that were ended for lack of memory: stalled ones, or the one that asked.";
    evictions = metrics.counter(shed, help, "call", "stalled");
    refusals = metrics.counter(shed, help, "call", "asking");
    metrics.gauge("refloat_gateway_memory_bytes", "What all calls hold.", () -> usedBytes);
    metrics.gauge("refloat_gateway_memory_limit_bytes", "What they may hold.", () -> limitBytes);
  }

  /** Opens an account. {@code evict} is called with no lock held, and releases what it can. */
  Account open(Runnable evict) {
    return new Account(evict);
  }

  private synchronized Account removeOldestStalled(Account asker, String refusal) {
    for (Account account : stalledOldestFirst) {
      if (!account.equals(asker)) {
        stalledOldestFirst.remove(account);
        evictions.increment();
        return account;
      }
    }
    refusals.increment();
    throw failure(Status.UNAVAILABLE, refusal);
  }

  /** What one call holds. */
  final class Account {
    private final Runnable evict;
    private final Set<Reservation> holding = new HashSet<>();
    private long bytes;

    private Account(Runnable evict) {
      this.evict = evict;
    }

    Reservation reserve() {
      return new Reservation(this);
    }

    /** A stalled call is waiting for its caller, or for a processor, and may be evicted. */
    void setStalled(boolean stalled) {
      synchronized (CallMemory.this) {
        if (stalled && bytes > 0) {
          stalledOldestFirst.add(this);
        } else {
          stalledOldestFirst.remove(this);
        }
      }
    }

    void closeAllBut(Reservation kept) {
      synchronized (CallMemory.this) {
        List<Reservation> others = holding.stream().filter(it -> !it.equals(kept)).toList();
        others.forEach(Reservation::close);
      }
    }
  }

  /** Bytes that are given back together. Safe to use from any thread. */
  public final class Reservation implements AutoCloseable {
    private final Account account;
    private long bytes;
    private boolean closed;

    private Reservation(Account account) {
      this.account = account;
    }

    /** Takes more, or throws the status that the call is to end with. Never blocks. */
    public void add(long more) {
      add(more, limitBytes, "the gateway has no memory to spare; try again");
    }

    /** The same for a new call, which leaves some room for those that have begun to end in. */
    void admit(long bytes) {
      add(bytes, limitBytes - limitBytes / 8, NOT_BEGUN);
    }

    private void add(long more, long mostUsed, String refusal) {
      while (!tryAdd(more, mostUsed)) {
        removeOldestStalled(account, refusal).evict.run();
      }
    }

    private boolean tryAdd(long more, long mostUsed) {
      synchronized (CallMemory.this) {
        if (closed) {
          throw failure(Status.CANCELLED, "the call has ended");
        }
        if (account.bytes + more > limitBytes) {
          throw failure(
              Status.RESOURCE_EXHAUSTED,
              "the call needs more than the %d MiB that this gateway's heap allows"
                  .formatted(limitBytes >> 20));
        }
        if (usedBytes + more > mostUsed) {
          return false;
        }
        setTo(bytes + more);
        return true;
      }
    }

    /** For memory that is in use whether or not there was room for it. */
    void setTo(long total) {
      synchronized (CallMemory.this) {
        if (!closed) {
          usedBytes += total - bytes;
          account.bytes += total - bytes;
          account.holding.add(this);
          bytes = total;
        }
      }
    }

    public long bytes() {
      synchronized (CallMemory.this) {
        return bytes;
      }
    }

    @Override
    public void close() {
      synchronized (CallMemory.this) {
        setTo(0);
        closed = true;
        account.holding.remove(this);
        if (account.bytes == 0) {
          stalledOldestFirst.remove(account);
        }
      }
    }
  }
}
