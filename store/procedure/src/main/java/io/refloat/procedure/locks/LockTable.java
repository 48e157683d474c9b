package io.refloat.procedure.locks;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus.Blocker;
import io.refloat.procedure.Resource;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Grants a request when it conflicts with no holder and with no waiter whose turn comes earlier.
 * Waiters hold nothing and every queue has the same order, so there is no deadlock, and only urgent
 * work ever overtakes.
 *
 * <p>A waiter stands in the queue of each resource that it wants, but is <em>parked</em> at just
 * one that blocks it, and is looked at again only when that one stops doing so. So blocked requests
 * cost the others nothing.
 */
public final class LockTable {
  private final Map<Resource, Queue> queues = new HashMap<>();
  private final Consumer<ProcedureId> onGrant;

  /** {@code onGrant} hears of each request that is granted after waiting. It must not call back. */
  public LockTable(Consumer<ProcedureId> onGrant) {
    this.onGrant = onGrant;
  }

  /** Grants the request now if it can, and otherwise queues it. */
  public void request(LockRequest request) {
    if (parkIfBlocked(request)) {
      request.claims.forEach(claim -> queueOf(claim).addWaiter(request, claim));
    } else {
      hold(request);
    }
  }

  /** Whether {@link #request} would grant it now. Changes nothing. */
  public boolean wouldGrant(LockRequest request) {
    return firstInTheWayOf(request) == null;
  }

  public int waitersFor(Resource resource) {
    Queue queue = queues.get(resource);
    return queue == null ? 0 : queue.waiters.size();
  }

  public boolean hasWaiters() {
    return queues.values().stream().anyMatch(queue -> !queue.waiters.isEmpty());
  }

  /** Whether nobody waits for any of its resources. */
  public boolean wouldBeFirst(LockRequest request) {
    return request.claims.stream().allMatch(claim -> waitersFor(claim.resource()) == 0);
  }

  /** Replaces a granted request by one for some of its locks, which no waiter gets meanwhile. */
  public LockRequest narrow(LockRequest held, List<Lock> locks) {
    var kept = new LockRequest(held.owner, held.urgent, locks);
    hold(kept);
    release(held);
    return kept;
  }

  /** Gives up a request, whether it was granted or is waiting. */
  public void release(LockRequest request) {
    for (Lock claim : request.claims) {
      Queue queue = queueOf(claim);
      if (request.granted) {
        queue.holders.remove(request);
      } else {
        queue.removeWaiter(request);
      }
    }
    request.granted = false;
    for (Lock claim : request.claims) {
      Queue queue = queueOf(claim);
      unpark(queue);
      if (queue.holders.isEmpty() && queue.waiters.isEmpty()) {
        queues.remove(claim.resource());
      }
    }
  }

  /** Up to {@code limit} of those in a waiting request's way, for each resource. */
  public List<Blocker> blockers(LockRequest request, int limit) {
    if (request.granted) {
      return List.of();
    }
    return request.claims.stream()
        .flatMap(claim -> queueOf(claim).blockers(request, claim).limit(limit))
        .toList();
  }

  /** If the first parked request is still blocked here, then so is every later one. */
  private void unpark(Queue queue) {
    while (!queue.parked.isEmpty()) {
      LockRequest first = queue.parked.first();
      if (queue.blocks(first, queue.exclusiveWaiters.contains(first))) {
        return;
      }
      queue.parked.remove(first);
      if (!parkIfBlocked(first)) {
        first.claims.forEach(claim -> queueOf(claim).removeWaiter(first));
        hold(first);
        onGrant.accept(first.owner);
      }
    }
  }

  private boolean parkIfBlocked(LockRequest request) {
    Queue queue = firstInTheWayOf(request);
    if (queue != null) {
      queue.parked.add(request);
    }
    return queue != null;
  }

  private @Nullable Queue firstInTheWayOf(LockRequest request) {
    for (Lock claim : request.claims) {
      Queue queue = queues.get(claim.resource());
      if (queue != null && queue.blocks(request, claim.exclusive())) {
        return queue;
      }
    }
    return null;
  }

  private void hold(LockRequest request) {
    for (Lock claim : request.claims) {
      Queue queue = queueOf(claim);
      queue.holders.add(request);
      queue.heldExclusively = claim.exclusive();
    }
    request.granted = true;
  }

  private Queue queueOf(Lock claim) {
    return queues.computeIfAbsent(claim.resource(), _ -> new Queue());
  }

  private static final class Queue {
    final SequencedSet<LockRequest> holders = new LinkedHashSet<>();
    final TreeSet<LockRequest> waiters = new TreeSet<>(LockRequest::compareTurn);
    final TreeSet<LockRequest> exclusiveWaiters = new TreeSet<>(LockRequest::compareTurn);
    final TreeSet<LockRequest> parked = new TreeSet<>(LockRequest::compareTurn);

    /** Means nothing while there are no holders. */
    boolean heldExclusively;

    boolean blocks(LockRequest request, boolean exclusive) {
      TreeSet<LockRequest> rivals = exclusive ? waiters : exclusiveWaiters;
      return (!holders.isEmpty() && (exclusive || heldExclusively))
          || (!rivals.isEmpty() && rivals.first().compareTurn(request) < 0);
    }

    Stream<Blocker> blockers(LockRequest request, Lock claim) {
      if (!holders.isEmpty() && (claim.exclusive() || heldExclusively)) {
        return holders.stream().map(holder -> new Blocker(claim.resource(), holder.owner, true));
      }
      return (claim.exclusive() ? waiters : exclusiveWaiters)
          .stream()
              .takeWhile(waiter -> waiter.compareTurn(request) < 0)
              .map(waiter -> new Blocker(claim.resource(), waiter.owner, false));
    }

    void addWaiter(LockRequest request, Lock claim) {
      waiters.add(request);
      if (claim.exclusive()) {
        exclusiveWaiters.add(request);
      }
    }

    void removeWaiter(LockRequest request) {
      waiters.remove(request);
      exclusiveWaiters.remove(request);
      parked.remove(request);
    }
  }
}
