package io.refloat.protocol;

import com.google.common.collect.Comparators;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds one kind of bytes that a port holds for its streams, in size and in time. The streams that
 * have held theirs for longest are reset, since an honest caller's are gone in a moment. If all are
 * that recent there is a flood, and the machine that holds the most loses its own.
 */
class HeldBytes {
  /** For a message of no size. */
  static final Duration DEADLINE = Duration.ofSeconds(30);

  /** A message earns a second for so much, so one that is arriving lasts while it gets on. */
  private static final long BYTES_PER_SECOND = 32 << 10;

  private static final class Holding {
    final long sinceNanos;
    final Object machine;
    long bytes;

    Holding(long sinceNanos, Object machine) {
      this.machine = machine;
      this.sinceNanos = sinceNanos;
    }

    Duration allowed() {
      return Comparators.min(
          DEADLINE.plusSeconds(bytes / BYTES_PER_SECOND), Limits.LONGEST_TRANSFER);
    }
  }

  private final long limitBytes;
  private final String complaint;
  private final Environment environment;

  // Guarded by this.
  private final Map<StreamGuard, Holding> oldestFirst = new LinkedHashMap<>();
  private final Map<Object, Long> bytesByMachine = new HashMap<>();
  private long bytes;
  private boolean watching;

  HeldBytes(long limitBytes, String complaint, Environment environment) {
    this.limitBytes = limitBytes;
    this.complaint = complaint;
    this.environment = environment;
  }

  /** A stream that is alone is not reset, however much it holds. */
  void add(StreamGuard stream, long more) {
    synchronized (this) {
      count(
          oldestFirst.computeIfAbsent(stream, it -> new Holding(environment.nanos(), it.machine())),
          more);
      if (!watching) {
        watching = true;
        environment.after(DEADLINE.dividedBy(4), this::watch);
      }
      if (bytes <= limitBytes) {
        return;
      }
    }
    resetWhatIsDue();
  }

  synchronized void remove(StreamGuard stream) {
    Holding held = oldestFirst.remove(stream);
    if (held != null) {
      count(held, -held.bytes);
    }
  }

  private void watch() {
    resetWhatIsDue();
    synchronized (this) {
      watching = !oldestFirst.isEmpty();
      if (watching) {
        environment.after(DEADLINE.dividedBy(4), this::watch);
      }
    }
  }

  private void resetWhatIsDue() {
    takeDue().forEach(stream -> stream.reset(complaint));
  }

  private synchronized List<StreamGuard> takeDue() {
    List<StreamGuard> due = new ArrayList<>();
    for (Map.Entry<StreamGuard, Holding> each : oldestFirst.entrySet()) {
      Duration age = environment.since(each.getValue().sinceNanos);
      if (age.compareTo(DEADLINE) <= 0) {
        break;
      }
      if (age.compareTo(each.getValue().allowed()) > 0) {
        due.add(each.getKey());
      }
    }
    due.forEach(this::remove);
    while (bytes > limitBytes && oldestFirst.size() > 1) {
      StreamGuard next = nextToMakeWay();
      due.add(next);
      remove(next);
    }
    return due;
  }

  private synchronized StreamGuard nextToMakeWay() {
    Map.Entry<StreamGuard, Holding> oldest = oldestFirst.entrySet().iterator().next();
    if (environment.since(oldest.getValue().sinceNanos).compareTo(Limits.CALL_TIMEOUT) > 0) {
      return oldest.getKey();
    }
    Object most = Collections.max(bytesByMachine.entrySet(), Map.Entry.comparingByValue()).getKey();
    return oldestFirst.entrySet().stream()
        .filter(it -> it.getValue().machine.equals(most))
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  private synchronized void count(Holding held, long more) {
    held.bytes += more;
    bytes += more;
    bytesByMachine.merge(held.machine, more, Long::sum);
    bytesByMachine.remove(held.machine, 0L);
  }
}
