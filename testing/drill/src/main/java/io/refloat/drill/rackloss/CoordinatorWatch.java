package io.refloat.drill.rackloss;

import io.refloat.drill.members.ClockFit;
import io.refloat.drill.stage.Session;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Keeps asking each coordinator whether it is active, and for its clock. That shows when one was
 * lost, and lets the times that it wrote down be put on the load's clock.
 */
final class CoordinatorWatch implements AutoCloseable {
  private static final Duration EVERY = Duration.ofMillis(25);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Session session;
  private final SortedMap<Long, Seen> byGeneration = new ConcurrentSkipListMap<>();
  private final List<Thread> threads;

  /** A coordinator was seen to be active from one time to another. */
  record Reign(String name, long generation, long fromNanos, long untilNanos) {}

  private record Seen(Reign reign, ClockFit clock) {
    Seen extendedBy(Seen later) {
      var longer =
          new Reign(reign.name(), reign.generation(), reign.fromNanos(), later.reign.untilNanos());
      return new Seen(longer, clock);
    }

    long nanosOf(long wallMicros) {
      return clock.oursAt(TimeUnit.MICROSECONDS.toNanos(wallMicros));
    }

    long distanceTo(long wallMicros) {
      long nanos = nanosOf(wallMicros);
      return Math.max(Math.max(reign.fromNanos() - nanos, nanos - reign.untilNanos()), 0);
    }
  }

  CoordinatorWatch(Session session, List<Address> coordinators) {
    this.session = session;
    threads = coordinators.stream().map(it -> Thread.startVirtualThread(() -> watch(it))).toList();
  }

  List<Reign> reigns() {
    return byGeneration.values().stream().map(Seen::reign).toList();
  }

  boolean hasSeen(long generation) {
    return !byGeneration.tailMap(generation).isEmpty();
  }

  /** Nothing says who wrote a time down, so it is taken to be whoever was active at that time. */
  long nanosOf(long wallMicros) {
    return byGeneration.values().stream()
        .min(Comparator.comparingLong(seen -> seen.distanceTo(wallMicros)))
        .orElseThrow()
        .nanosOf(wallMicros);
  }

  private void watch(Address coordinator) {
    var clock = new ClockFit();
    var request = LocateRequest.getDefaultInstance();
    while (!Thread.currentThread().isInterrupted()) {
      try {
        Thread.sleep(EVERY);
        long sent = session.load().now();
        session
            .network()
            .call(coordinator, AdminGrpc.getLocateMethod(), request, TIMEOUT)
            .thenAccept(reply -> note(reply, sent, clock))
            .get();
      } catch (ExecutionException silent) {
        // Its reign, if it had one, ends with its last answer.
      } catch (InterruptedException closed) {
        return;
      }
    }
  }

  private void note(LocateReply reply, long sent, ClockFit clock) {
    clock.add(sent, TimeUnit.MICROSECONDS.toNanos(reply.getWallMicros()), session.load().now());
    if (reply.getActive()) {
      var reign = new Reign(reply.getName(), reply.getGeneration(), sent, sent);
      byGeneration.merge(reply.getGeneration(), new Seen(reign, clock), Seen::extendedBy);
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
