package io.refloat.server.inheritance;

import io.refloat.environment.Environment;
import io.refloat.server.inheritance.DeadLog.Splitter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when an heir does without a splitter: when it falls far behind the others. If all are
 * slow, the cause is a network or a storage that is full, and each splitter that is left adds to
 * its load. For any thread.
 */
final class SplitterWatch {
  private static final Logger log = LoggerFactory.getLogger(SplitterWatch.class);

  /** A splitter that lives answers well within this, if only to say that it is working. */
  private static final Duration SILENCE = Heir.SPLITTER_ANSWERS_WITHIN.plusSeconds(2);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Both limits grow by so many times what a fetch from the others usually takes. */
  private static final int TIMES_THE_USUAL = 3;

  // All may be gone or stuck at once, and the heir must then have time to read the log itself.
  private static final Duration SILENCE_OF_ALL = Duration.ofSeconds(13);
  private static final Duration STANDSTILL_OF_ALL = Duration.ofSeconds(20);

  private final Environment environment;

  // Guarded by this. Splitters are known by their incarnation.
  private final List<Fetch> underWay = new ArrayList<>();
  private final Map<Long, Long> lastFetchNanos = new TreeMap<>();
  private final Map<Long, Long> progress = new HashMap<>();
  private final Set<Long> left = new HashSet<>();
  private long anyHeardNanos;
  private long anyAdvancedNanos;

  SplitterWatch(Environment environment) {
    this.environment = environment;
    anyHeardNanos = environment.nanos();
    anyAdvancedNanos = anyHeardNanos;
  }

  synchronized boolean hasLeft(Splitter splitter) {
    return left.contains(splitter.incarnation());
  }

  synchronized Fetch begin(Splitter splitter) {
    var fetch = new Fetch(splitter);
    underWay.add(fetch);
    return fetch;
  }

  /** A fetch that is still under way counts too, or a sudden jam would seem to spare the others. */
  private synchronized Duration graceFor(Splitter splitter) {
    var slowest = new TreeMap<>(lastFetchNanos);
    long now = environment.nanos();
    underWay.forEach(
        it -> slowest.merge(it.splitter.incarnation(), now - it.startNanos, Math::max));
    slowest.keySet().removeIf(each -> each == splitter.incarnation() || left.contains(each));
    List<Long> others = slowest.values().stream().sorted().toList();
    long usual = others.isEmpty() ? 0 : others.get((others.size() - 1) / 2);
    return Duration.ofNanos(TIMES_THE_USUAL * usual);
  }

  /** The calls for one stretch to one splitter, on one thread. */
  final class Fetch implements AutoCloseable {
    private final Splitter splitter;
    private final long startNanos = environment.nanos();
    private long heardNanos = startNanos;

    private Fetch(Splitter splitter) {
      this.splitter = splitter;
    }

    /** Notes a reply, and says whether the splitter has got further. */
    boolean heard(long count, boolean delivered) {
      synchronized (SplitterWatch.this) {
        heardNanos = environment.nanos();
        anyHeardNanos = heardNanos;
        boolean advanced = delivered || count > progress.getOrDefault(splitter.incarnation(), 0L);
        progress.merge(splitter.incarnation(), count, Math::max);
        anyAdvancedNanos = advanced ? heardNanos : anyAdvancedNanos;
        return advanced;
      }
    }

    boolean isWorthWaitingFor() {
      synchronized (SplitterWatch.this) {
        Duration grace = graceFor(splitter);
        if (hasWaited(heardNanos, SILENCE.plus(grace))
            || hasWaited(anyHeardNanos, SILENCE_OF_ALL)) {
          leave("it is silent");
        } else if (hasWaited(startNanos, PATIENCE.plus(grace))) {
          leave("it is too slow");
        } else if (hasWaited(anyAdvancedNanos, STANDSTILL_OF_ALL)) {
          leave("no splitter gets any further");
        }
        return !hasLeft(splitter);
      }
    }

    /** Does without the splitter from now on, for every stretch. */
    void leave(String why) {
      synchronized (SplitterWatch.this) {
        if (left.add(splitter.incarnation())) {
          log.warn("Doing without the splitter at {}: {}", splitter.address(), why);
        }
      }
    }

    @Override
    public void close() {
      synchronized (SplitterWatch.this) {
        underWay.remove(this);
        lastFetchNanos.put(splitter.incarnation(), environment.nanos() - startNanos);
      }
    }

    /** Whatever was before this fetch began does not count. */
    private boolean hasWaited(long sinceNanos, Duration limit) {
      long now = environment.nanos();
      return Math.min(now - sinceNanos, now - startNanos) >= limit.toNanos();
    }
  }
}
