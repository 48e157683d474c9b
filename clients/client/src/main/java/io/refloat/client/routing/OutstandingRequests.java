package io.refloat.client.routing;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The requests that have not ended, in order of arrival, and the names that they go by. */
final class OutstandingRequests {
  /**
   * Half of what any shard accepts. A hostile caller can push one shard's horizon to that limit,
   * and all others would refuse such stamps as soon as the cluster's time fell back a little.
   */
  private static final long HIGHEST_SHARED_HORIZON = 1L << 61;

  private static final Comparator<Request> BY_TIMEOUT =
      Comparator.<Request, Long>comparing(it -> it.beganNanos, (a, b) -> Long.signum(a - b))
          .thenComparingLong(it -> it.number);

  private final long clientId;
  private final Environment environment;
  private final RequestList requests = new RequestList();

  /** The scans among them, whose timeouts need not begin in that order. */
  private final NavigableSet<Request> scans = new TreeSet<>(BY_TIMEOUT);

  private int count;
  private int awaited;
  private long bytes;
  private long nextNumber = 1;

  /** Stamps start at the wall clock, follow the monotonic one, and jump over horizons. */
  private long stampOffset;

  OutstandingRequests(Environment environment) {
    this.environment = environment;
    this.clientId = environment.secureRandom().nextLong();
    this.stampOffset = Math.max(environment.wallMicros() / 1_000, 1) - millis(environment.nanos());
  }

  long clientId() {
    return clientId;
  }

  void add(Request request, long nowNanos) {
    request.number = nextNumber++;
    request.admittedNanos = nowNanos;
    request.stamp = millis(nowNanos) + stampOffset;
    request.placeInOutstanding = requests.add(request);
    if (request.kind == RequestKind.SCAN) {
      scans.add(request);
    } else {
      request.beganNanos = nowNanos;
    }
    count++;
    awaited += request.awaited ? 1 : 0;
    bytes += request.bytes;
  }

  void remove(Request request) {
    Objects.requireNonNull(request.placeInOutstanding).leave();
    if (request.kind == RequestKind.SCAN) {
      scans.remove(request);
    }
    count--;
    awaited -= request.awaited ? 1 : 0;
    bytes -= request.bytes;
  }

  @Nullable Request oldest() {
    return requests.first();
  }

  /** The one whose time will be up first. */
  @Nullable Request firstDue() {
    Request oldest = oldest();
    return oldest != null && !scans.isEmpty() && BY_TIMEOUT.compare(scans.first(), oldest) < 0
        ? scans.first()
        : oldest;
  }

  /** Those that are awaited count as one, since no wait would bring more from their callers. */
  int countToPaceBy() {
    return count - awaited + Math.min(awaited, 1);
  }

  long bytes() {
    return bytes;
  }

  long nextNumber() {
    return nextNumber;
  }

  RequestKind.Batch batchFor(Address server, List<Attempt> attempts, Duration timeout) {
    return new RequestKind.Batch(
        server,
        clientId,
        environment.machine(),
        environment.wallMicros(),
        finishedBelow(),
        count,
        environment.nanos(),
        timeout,
        attempts);
  }

  private long finishedBelow() {
    Request oldest = oldest();
    return oldest == null ? nextNumber : oldest.number;
  }

  /** A stamp above {@code horizon}, as all later ones will be, unless no clock could explain it. */
  long stampAbove(long horizon) {
    if (horizon > HIGHEST_SHARED_HORIZON) {
      return horizon + 1;
    }
    long now = millis(environment.nanos());
    stampOffset = Math.max(stampOffset, horizon + 1 - now);
    return now + stampOffset;
  }

  private static long millis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos);
  }
}
