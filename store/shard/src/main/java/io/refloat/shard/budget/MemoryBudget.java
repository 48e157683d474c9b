package io.refloat.shard.budget;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a server's work in progress. What stays when the work is over (memtables, the block
 * cache, the dedup tables) has limits of its own. Safe to use from any thread.
 *
 * <p>Half of the budget is divided equally among the {@link Use uses}, so that none can starve
 * another. The other half is common, and goes to those who wait for it in order of priority.
 *
 * <p>Work may wait for more while it holds some. That cannot deadlock, because the oldest
 * reservation of each use may overdraw. It ends, and then another is the oldest. A small overdraft
 * is granted at once, and so are a recovery's and that of a read's first part, which the rest of
 * that read would wait for. Of the others only one at a time may be large, so the heap needs slack
 * for one, and not for one of each use. Work must keep its reservation within {@link #mostForOne},
 * and must never wait for other work of the same use while it holds one.
 *
 * <p>A large reply may take long to leave. So one read at a time, if it is far smaller and has only
 * a few megabytes, may pass the queue of large reads and overdraw too.
 */
public final class MemoryBudget {
  /** What memory is for, from the highest priority to the lowest. */
  public enum Use {
    RECOVERY,
    FLUSH,
    COMPACTION,
    /** The bodies of requests, until they are answered. */
    REQUEST,
    /** The first few blocks and cells of a read, until its reply has been sent. */
    READ,
    /** The rest of a read. It is apart, so that small reads never queue behind large ones. */
    LARGE_READ
  }

  private static final long ANY_HEAP_CAN_SPARE = 32 << 20;

  /** Enough for a scan's page of small rows, with its blocks. */
  private static final long MOST_TO_PASS = 8 << 20;

  private final long capacity;
  private final long ownShare;
  private final long commonShare;

  // Guarded by this, as are the reservations.
  private final List<Account> accounts = Stream.of(Use.values()).map(_ -> new Account()).toList();

  private long reservationsBegun;
  private @Nullable Reservation largeOverdraft;
  private @Nullable Reservation passing;

  private static final class Account {
    final SequencedSet<Reservation> holders = new LinkedHashSet<>();

    /**
     * Work that holds memory first, the oldest of it first, so that new work does not begin while
     * older work cannot end. New work begins in rounds, in each of which every party has one turn.
     */
    final Queue<Waiter> waiters =
        new PriorityQueue<>(
            Comparator.comparingLong(Waiter::round)
                .thenComparingLong(waiter -> waiter.reservation().number));

    /** Of the new work that last began after a wait. */
    long round;

    long used;
  }

  private record Waiter(
      Reservation reservation, long bytes, long round, CompletableFuture<Boolean> granted) {
    static final long HAS_BEGUN = -1;
  }

  public MemoryBudget(Environment environment, long capacityBytes) {
    capacity = capacityBytes;
    commonShare = capacityBytes / 2;
    ownShare = commonShare / Use.values().length;
    for (Use use : Use.values()) {
      String name = use.name().toLowerCase(Locale.ROOT);
      var metrics = environment.metrics();
      metrics.gauge(
          "refloat_memory_budget_used_bytes",
          "Memory that work in progress has reserved.",
          () -> used(use),
          "use",
          name);
      metrics.gauge(
          "refloat_memory_budget_waiting",
          "Pieces of work that are waiting for memory.",
          () -> waiting(use),
          "use",
          name);
    }
  }

  public long capacity() {
    return capacity;
  }

  /** The most that one piece of work may hold: the whole budget, unless that is tiny. */
  public long mostForOne() {
    return Math.max(capacity, ANY_HEAP_CAN_SPARE);
  }

  /** A reservation that holds nothing yet. */
  public Reservation open(Use use) {
    return open(use, 0);
  }

  /** The same for one of several parties, such as tables, whose work takes turns to begin. */
  public Reservation open(Use use, long party) {
    return new Reservation(accountOf(use), party);
  }

  /** Waits for {@code bytes}, for as long as it takes. */
  public Reservation reserve(Use use, long bytes) throws InterruptedException {
    Reservation reservation = open(use);
    reservation.grow(bytes);
    return reservation;
  }

  /** Never waits. Null if there is no room now. */
  public @Nullable Reservation tryReserve(Use use, long bytes) {
    Reservation reservation = open(use);
    return reservation.tryGrow(bytes) ? reservation : null;
  }

  public synchronized long used(Use use) {
    return accountOf(use).used;
  }

  /** How much more could be reserved for {@code use} now, without going over the budget. */
  public synchronized long available(Use use) {
    Account account = accountOf(use);
    return account.waiters.isEmpty() ? roomFor(account) : 0;
  }

  /** How many pieces of work are waiting for memory of that use. */
  public synchronized int waiting(Use use) {
    return accountOf(use).waiters.size();
  }

  @SuppressWarnings("EnumOrdinal")
  private Account accountOf(Use use) {
    return accounts.get(use.ordinal());
  }

  private long roomFor(Account account) {
    // A request cannot wait, so its priority would count for nothing if reads could take all.
    boolean reads =
        account.equals(accountOf(Use.READ)) || account.equals(accountOf(Use.LARGE_READ));
    long common = reads ? commonShare - commonShare / 4 : commonShare;
    boolean higher = true;
    boolean promised = false;
    for (Account other : accounts) {
      higher &= !other.equals(account);
      promised |= higher && !other.waiters.isEmpty();
      common -= Math.max(other.used - ownShare, 0);
    }
    return Math.max(ownShare - account.used, 0) + (promised ? 0 : Math.max(common, 0));
  }

  /** Returns those who must be woken, once the lock has been released. */
  private List<Waiter> grantWhatFits() {
    List<Waiter> granted = List.of();
    for (Account account : accounts) {
      for (Waiter next = nextToGrant(account); next != null; next = nextToGrant(account)) {
        boolean isInTurn = next.equals(account.waiters.peek());
        account.waiters.remove(next);
        if (next.round() != Waiter.HAS_BEGUN) {
          account.round = isInTurn ? next.round() : account.round;
          next.reservation().number = ++reservationsBegun;
        }
        next.reservation().add(next.bytes());
        granted = granted.isEmpty() ? new ArrayList<>() : granted;
        granted.add(next);
      }
    }
    return granted;
  }

  private @Nullable Waiter nextToGrant(Account account) {
    Waiter first = account.waiters.peek();
    if (first == null || first.reservation().mayTake(first.bytes())) {
      return first;
    }
    if (!account.equals(accountOf(Use.LARGE_READ)) || passing != null) {
      return null;
    }
    Waiter least =
        Collections.min(
            account.waiters, Comparator.comparingLong(it -> it.reservation().bytes + it.bytes()));
    return least.reservation().mayPass(least.bytes()) ? least : null;
  }

  private void release(Runnable change) {
    List<Waiter> granted;
    synchronized (this) {
      change.run();
      granted = grantWhatFits();
    }
    granted.forEach(waiter -> waiter.granted().complete(true));
  }

  /** Memory that one piece of work holds, until it is closed. */
  public final class Reservation implements AutoCloseable {
    private final Account account;
    private final long party;
    private long number;
    private long bytes;

    private Reservation(Account account, long party) {
      this.party = party;
      this.account = account;
    }

    public long bytes() {
      synchronized (MemoryBudget.this) {
        return bytes;
      }
    }

    /** Takes {@code more} if that needs no waiting. */
    public boolean tryGrow(long more) {
      synchronized (MemoryBudget.this) {
        number = bytes == 0 ? ++reservationsBegun : number;
        Waiter first = account.waiters.peek();
        boolean fits = ((first == null || goesBefore(first)) && mayTake(more)) || mayPass(more);
        if (fits) {
          add(more);
        }
        return fits;
      }
    }

    /** Waits for {@code more}, for as long as it takes. */
    public void grow(long more) throws InterruptedException {
      Waiter waiter = queueUnlessItFits(more);
      if (waiter != null) {
        await(waiter);
      }
    }

    /** Waits for {@code more}. Returns false, and takes nothing, if the deadline passes first. */
    public boolean grow(long more, Deadline deadline) throws InterruptedException {
      Waiter waiter = queueUnlessItFits(more);
      if (waiter == null) {
        return true;
      }
      var alarm = deadline.environment().after(deadline.remaining(), () -> withdraw(waiter));
      try {
        return await(waiter);
      } finally {
        alarm.cancel();
      }
    }

    /** Gives back all that it holds beyond {@code kept}. */
    public void shrinkTo(long kept) {
      release(() -> add(Math.min(kept - bytes, 0)));
    }

    /** Gives everything back. Does nothing the second time. */
    @Override
    public void close() {
      shrinkTo(0);
    }

    private @Nullable Waiter queueUnlessItFits(long more) {
      synchronized (MemoryBudget.this) {
        if (tryGrow(more)) {
          return null;
        }
        var waiter =
            new Waiter(
                this, more, bytes > 0 ? Waiter.HAS_BEGUN : nextRound(), new CompletableFuture<>());
        account.waiters.add(waiter);
        return waiter;
      }
    }

    private boolean goesBefore(Waiter other) {
      return bytes > 0
          && (other.round() != Waiter.HAS_BEGUN || number < other.reservation().number);
    }

    private long nextRound() {
      long round = account.round;
      for (Waiter other : account.waiters) {
        round = other.reservation().party == party ? Math.max(round, other.round()) : round;
      }
      return round + 1;
    }

    private boolean await(Waiter waiter) throws InterruptedException {
      try {
        return waiter.granted().get();
      } catch (InterruptedException e) {
        withdraw(waiter);
        if (waiter.granted().join()) {
          release(() -> add(-Math.min(waiter.bytes(), bytes)));
        }
        throw e;
      } catch (ExecutionException e) {
        throw new IllegalStateException("a grant never fails", e);
      }
    }

    private void withdraw(Waiter waiter) {
      boolean wasWaiting;
      synchronized (MemoryBudget.this) {
        wasWaiting = account.waiters.remove(waiter);
      }
      if (wasWaiting) {
        release(() -> {});
        waiter.granted().complete(false);
      }
    }

    /** If the answer is yes, the caller must take it. */
    private boolean mayTake(long more) {
      if (more <= roomFor(account)) {
        return true;
      }
      if (!account.holders.isEmpty() && !equals(account.holders.getFirst())) {
        return false;
      }
      if (isSmall(bytes + more)
          || account.equals(accountOf(Use.RECOVERY))
          || account.equals(accountOf(Use.READ))) {
        return true;
      }
      largeOverdraft = largeOverdraft == null ? this : largeOverdraft;
      return equals(largeOverdraft);
    }

    /** Likewise. */
    private boolean mayPass(long more) {
      long total = bytes + more;
      if (!account.equals(accountOf(Use.LARGE_READ)) || !isFitToPass(total)) {
        return false;
      }
      if (passing == null && account.holders.stream().anyMatch(it -> it.bytes > 2 * total)) {
        passing = this;
      }
      return equals(passing);
    }

    private boolean isFitToPass(long total) {
      return total > 0 && total <= Math.min(MOST_TO_PASS, capacity / 8);
    }

    private boolean isSmall(long total) {
      return total <= capacity / 4;
    }

    private void add(long more) {
      bytes += more;
      account.used += more;
      largeOverdraft = equals(largeOverdraft) && isSmall(bytes) ? null : largeOverdraft;
      passing = equals(passing) && !isFitToPass(bytes) ? null : passing;
      if (bytes > 0) {
        account.holders.add(this);
      } else {
        account.holders.remove(this);
      }
    }
  }
}
