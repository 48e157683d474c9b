package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.failure;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Bounds what all calls hold together. Nobody waits for memory, since a row's size is known only
 * once it has arrived. When there is no room, calls that have been stalled for too long are
 * evicted, so that callers who do not read cannot keep others out. If there is none, the call that
 * asks is refused. Each caller leaves a part of what the others have left, since an answer to a
 * write is not evicted for a long while. So do all the machines that call under one name.
 */
public final class CallMemory {
  /** What a call is told, with {@code UNAVAILABLE}, if it is certain to have had no effect. */
  public static final String NOT_BEGUN =
      "the gateway has no room for another call, and has not begun this one; try again";

  /** What any other is told. */
  static final String NO_MEMORY = "the gateway has no memory to spare; try again";

  /** Every call waits for its caller for a moment, and on a starved machine for seconds. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * A call that holds more gets as much less time, so that size is no cheap way to fill the memory.
   */
  private static final long BYTES_WITH_FULL_PATIENCE = 32 << 10;

  /**
   * A caller that has taken this much is forgiven its stalls. So to stay, it must in about five
   * seconds take as much as its call holds.
   */
  private static final long BYTES_THAT_SHOW_PROGRESS = 64 << 10;

  private final long limitBytes;
  private final Environment environment;
  private final Metrics.Counter evictions;
  private final Metrics.Counter refusals;

  // Guarded by this, as are the accounts and their reservations.
  private final NavigableSet<Account> stalledSoonestDueFirst = new TreeSet<>(Account::compareDue);
  private final Map<String, Long> bytesByCaller = new HashMap<>();
  private final Map<String, Long> bytesByName = new HashMap<>();
  private long stalls;
  private volatile long usedBytes;

  CallMemory(long limitBytes, Environment environment) {
    this.limitBytes = limitBytes;
    this.environment = environment;
    Metrics metrics = environment.metrics();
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

  private long mostUsedByNewCalls() {
    return limitBytes - limitBytes / 8;
  }

  /** A caller that is over its share gains nothing from the others' calls, and so ends none. */
  private synchronized Account removeOverdue(Account asker, long more, long mostUsed) {
    boolean onlyOwn = asker.wouldCrowdOutOthers(more, mostUsed);
    boolean onlyOfItsName = asker.wouldCrowdOutOtherNames(more, mostUsed);
    long now = environment.nanos();
    for (Account account : stalledSoonestDueFirst) {
      if (account.dueNanos - now > 0) {
        break;
      }
      if (!account.equals(asker)
          && (!onlyOwn || account.caller.equals(asker.caller))
          && (!onlyOfItsName || account.name.equals(asker.name))) {
        account.setStalled(false);
        evictions.increment();
        return account;
      }
    }
    refusals.increment();
    throw failure(Status.UNAVAILABLE, NO_MEMORY);
  }

  /** What one call holds. */
  final class Account {
    private final Runnable evict;
    private final Set<Reservation> holding = new HashSet<>();
    private long bytes;
    private boolean hasFullPatience;
    private String caller = "";
    private String name = "";

    /** Its stalls together, or a caller could stay by reading a byte now and then. */
    private long waitedNanos;

    private long takenBytes;

    // Of the present stall, whose number is 0 if there is none.
    private long stallNumber;
    private long sinceNanos;
    private long dueNanos;

    private Account(Runnable evict) {
      this.evict = evict;
    }

    /** Says whose call it is: one machine's, and under which name, which may be empty. */
    void belongTo(String who, String itsName) {
      synchronized (CallMemory.this) {
        countForCaller(-bytes);
        caller = who;
        name = itsName;
        countForCaller(bytes);
      }
    }

    private void countForCaller(long more) {
      count(bytesByCaller, caller, more);
      count(bytesByName, name, more);
    }

    private static void count(Map<String, Long> bytesOf, String key, long more) {
      if (bytesOf.merge(key, more, Long::sum) == 0) {
        bytesOf.remove(key);
      }
    }

    /** One call may need nearly all, and a few small ones beside it must not rule that out. */
    private boolean wouldCrowdOutOthers(long more, long mostUsed) {
      long ofCaller = bytesByCaller.getOrDefault(caller, 0L);
      long ofOthers = usedBytes - ofCaller;
      long room = limitBytes - ofOthers;
      return usedBytes + more > mostUsed - room / 4 && ofCaller - bytes > room / 8;
    }

    /**
     * A name's machines together stop short of where every new call is refused. Past that, one that
     * holds little of what is left still gets in, so they do not keep each other out either.
     */
    private boolean wouldCrowdOutOtherNames(long more, long mostUsed) {
      long ofName = bytesByName.getOrDefault(name, 0L);
      long room = limitBytes - (usedBytes - ofName);
      long left = mostUsedByNewCalls() - usedBytes - more;
      boolean isNew = mostUsed < limitBytes;
      return !name.isEmpty()
          && ofName - bytes > room / 8
          && left < (isNew ? room / 8 : room / 16)
          && bytesByCaller.getOrDefault(caller, 0L) + more > left / 8;
    }

    Reservation reserve() {
      return new Reservation(this);
    }

    /** A stalled call is waiting for its caller, or for a processor, and in time may be evicted. */
    void setStalled(boolean stalled) {
      synchronized (CallMemory.this) {
        long now = environment.nanos();
        if (stallNumber != 0) {
          stalledSoonestDueFirst.remove(this);
          waitedNanos += now - sinceNanos;
          stallNumber = 0;
        }
        if (stalled && bytes > 0) {
          double share =
              hasFullPatience ? 1 : Math.min(1, (double) BYTES_WITH_FULL_PATIENCE / bytes);
          stallNumber = ++stalls;
          sinceNanos = now;
          dueNanos = now + (long) (PATIENCE.toNanos() * share) - waitedNanos;
          stalledSoonestDueFirst.add(this);
        }
      }
    }

    /** Ends a stall, and forgives those so far. */
    void startAfresh() {
      synchronized (CallMemory.this) {
        setStalled(false);
        waitedNanos = 0;
        takenBytes = 0;
      }
    }

    /** So many more bytes of its answer have left. */
    void noteTaken(long more) {
      synchronized (CallMemory.this) {
        takenBytes += more;
        if (takenBytes >= BYTES_THAT_SHOW_PROGRESS) {
          startAfresh();
        }
      }
    }

    /** Whether a call that can choose how much it holds should hold little. */
    boolean isMemoryShort() {
      return usedBytes > limitBytes / 3;
    }

    /** For a call whose eviction would leave its caller in doubt. */
    void grantFullPatience() {
      synchronized (CallMemory.this) {
        hasFullPatience = true;
      }
    }

    private int compareDue(Account other) {
      int order = Long.signum(dueNanos - other.dueNanos);
      return order != 0 ? order : Long.compare(stallNumber, other.stallNumber);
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
      add(more, limitBytes);
    }

    /** The same for a new call, which leaves some room for those that have begun to end in. */
    void admit(long bytes) {
      add(bytes, mostUsedByNewCalls());
    }

    private void add(long more, long mostUsed) {
      while (!tryAdd(more, mostUsed)) {
        removeOverdue(account, more, mostUsed).evict.run();
      }
    }

    private boolean tryAdd(long more, long mostUsed) {
      synchronized (CallMemory.this) {
        if (closed) {
          throw failure(Status.UNAVAILABLE, "the call has ended");
        }
        if (account.bytes + more > limitBytes) {
          throw failure(
              Status.RESOURCE_EXHAUSTED,
              "the call needs more than the %d MiB that this gateway's heap allows"
                  .formatted(limitBytes >> 20));
        }
        if (usedBytes + more > mostUsed
            || account.wouldCrowdOutOthers(more, mostUsed)
            || account.wouldCrowdOutOtherNames(more, mostUsed)) {
          return false;
        }
        setTo(bytes + more);
        return true;
      }
    }

    public void release(long fewer) {
      synchronized (CallMemory.this) {
        setTo(bytes - fewer);
      }
    }

    /** For memory that is in use whether or not there was room for it. */
    void setTo(long total) {
      synchronized (CallMemory.this) {
        if (!closed) {
          usedBytes += total - bytes;
          account.bytes += total - bytes;
          account.countForCaller(total - bytes);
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
          account.setStalled(false);
        }
      }
    }
  }
}
