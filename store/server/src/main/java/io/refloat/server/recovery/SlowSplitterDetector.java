package io.refloat.server.recovery;

import io.refloat.environment.Environment;
import io.refloat.environment.StragglerRule;
import io.refloat.server.recovery.FencedWal.Splitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when an heir does without a splitter: when the edits would come far sooner from the
 * median of the others, or from the log itself. If those are slow too, the cause is a network or a
 * storage that is full, and each splitter that is left adds to its load. For any thread.
 */
final class SlowSplitterDetector {
  private static final Logger log = LoggerFactory.getLogger(SlowSplitterDetector.class);
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Environment environment;
  private final StragglerRule stragglers;
  private final Runnable timeOwnRead;

  // Guarded by this. Splitters are known by their incarnation.
  private final List<Fetch> underWay = new ArrayList<>();
  private final Map<Long, Long> lastFetchNanos = new TreeMap<>();
  private final Set<Long> left = new HashSet<>();
  private boolean timingOwnRead;
  private long ownReadNanos = UNKNOWN;

  /**
   * {@code timeOwnRead} begins to read one stretch from storage, and must not block. It is run only
   * once a fetch has taken long, and answered by {@link #ownReadTook} or {@link #ownReadFailed}.
   */
  SlowSplitterDetector(Environment environment, StragglerRule stragglers, Runnable timeOwnRead) {
    this.environment = environment;
    this.stragglers = stragglers;
    this.timeOwnRead = timeOwnRead;
  }

  synchronized boolean hasLeft(Splitter splitter) {
    return left.contains(splitter.incarnation());
  }

  synchronized Fetch begin(Splitter splitter) {
    var fetch = new Fetch(splitter);
    underWay.add(fetch);
    return fetch;
  }

  synchronized void ownReadTook(long nanos) {
    ownReadNanos = nanos;
  }

  synchronized void ownReadFailed() {
    timingOwnRead = false;
  }

  /** A fetch that is still under way counts too, or a sudden jam would seem to spare the others. */
  private synchronized long nanosFromOthersThan(Splitter splitter) {
    var slowest = new TreeMap<>(lastFetchNanos);
    underWay.forEach(it -> slowest.merge(it.splitter.incarnation(), it.nanos(), Math::max));
    slowest.keySet().removeIf(each -> each == splitter.incarnation() || left.contains(each));
    return slowest.isEmpty()
        ? UNKNOWN
        : StragglerRule.median(slowest.values().stream().mapToLong(Long::longValue));
  }

  /** For all the stretches that are being fetched, of which the heir could read a few at a time. */
  private synchronized long nanosFromTheLog() {
    if (!timingOwnRead) {
      timingOwnRead = true;
      timeOwnRead.run();
    }
    return ownReadNanos == UNKNOWN
        ? UNKNOWN
        : ownReadNanos * Math.ceilDiv(underWay.size(), WalSplitter.READ_AT_ONCE);
  }

  /** The calls for one stretch to one splitter, on one thread. */
  final class Fetch implements AutoCloseable {
    private final Splitter splitter;
    private final long startNanos = environment.nanos();

    private Fetch(Splitter splitter) {
      this.splitter = splitter;
    }

    boolean isWorthWaitingFor() {
      if (!hasLeft(splitter)
          && stragglers.isLate((long) ((double) nanos() / environment.slowdown()), 0)) {
        if (stragglers.isLate(nanos(), nanosFromOthersThan(splitter))) {
          leave("the other splitters are far quicker");
        } else if (stragglers.isLate(nanos(), nanosFromTheLog())) {
          leave("reading the log is far quicker");
        }
      }
      return !hasLeft(splitter);
    }

    /** Does without the splitter from now on, for every stretch. */
    void leave(String why) {
      synchronized (SlowSplitterDetector.this) {
        if (left.add(splitter.incarnation())) {
          log.warn("Doing without the splitter at {}: {}", splitter.address(), why);
        }
      }
    }

    @Override
    public void close() {
      synchronized (SlowSplitterDetector.this) {
        underWay.remove(this);
        lastFetchNanos.put(splitter.incarnation(), nanos());
      }
    }

    private long nanos() {
      return environment.nanos() - startNanos;
    }
  }
}
