package io.refloat.server.scheduling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Reminder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds heavy bulk work to the {@link BulkWindow}, while other flows use the server. Its senders
 * wait for their answers, so they slow down, and nothing is refused. A flow is heavy only while it
 * uses over twice what the others do, so it keeps its fair share. Thread-safe.
 */
final class BulkPace {
  /** For a window of one. A smaller call is in others' way for less long. */
  private static final int CREDIT_BYTES = 128 << 10;

  private static final long ALONE_AFTER_NANOS = SECONDS.toNanos(1);
  private static final long PACED_FOR_NANOS = SECONDS.toNanos(5);

  /** A call that takes longer is waiting for something, and holds no others up for that. */
  private static final long LONGEST_CALL_NANOS = MILLISECONDS.toNanos(250);

  /** However many wait, each begins within about this part of the time that it has left. */
  private static final int PARTS_OF_THE_TIMEOUT = 8;

  /** And none waits for more than this part, whatever time those before it have. */
  private static final int PARTS_AT_THE_LATEST = 4;

  /** The difference of ranks, which are logarithms, from which a flow is heavy. */
  private static final double HEAVY = 1;

  /** What the pace knows of one flow. An update of it may be lost. */
  static final class Standing {
    private volatile boolean wasPaced;
    private volatile long pacedNanos;
    private volatile long usualCallNanos = MILLISECONDS.toNanos(10);

    private boolean isPaced(long nowNanos) {
      return wasPaced && nowNanos - pacedNanos < PACED_FOR_NANOS;
    }
  }

  private record Waiting(
      Flow flow, double rank, long number, long sinceNanos, long leftNanos, LongConsumer start) {
    long latestNanos() {
      return sinceNanos + leftNanos / PARTS_AT_THE_LATEST;
    }
  }

  private final Environment environment;
  private final BulkWindow window;
  private final Reminder alarm;
  private final Metrics.Timer waits;

  /** The flow of a recent small call, so a busy one is the likeliest. */
  private volatile @Nullable Flow bystander;

  private volatile long bystanderNanos;
  private volatile boolean recovering;
  private volatile boolean isClosed;

  // Guarded by this.
  private final NavigableSet<Waiting> waiting =
      new TreeSet<>(Comparator.comparingDouble(Waiting::rank).thenComparingLong(Waiting::number));
  private final NavigableSet<Waiting> byLatest =
      new TreeSet<>(
          Comparator.comparing(Waiting::latestNanos, (one, other) -> Long.signum(one - other))
              .thenComparingLong(Waiting::number));
  private long numbered;
  private long startedNanos;
  private long startedCallNanos;

  BulkPace(Environment environment) {
    this.environment = environment;
    startedNanos = environment.nanos();
    window = new BulkWindow(startedNanos);
    alarm = new Reminder(environment, this::startWhatIsDue);
    Metrics metrics = environment.metrics();
    waits =
        metrics.timer(
            "refloat_request_queue_seconds", "How long work waited for its turn.", "queue", "bulk");
    metrics.gauge(
        "refloat_request_queue_depth",
        "Work that waits for its turn.",
        this::depth,
        "queue",
        "bulk");
  }

  /** Lets all go that wait. */
  void close() {
    isClosed = true;
    startWhatIsDue();
    alarm.cancel();
  }

  /** Called several times a second, so a window that has widened is soon used. */
  void yieldToRecovery(boolean recovering) {
    this.recovering = recovering;
    startWhatIsDue();
  }

  /** Whether the pace is for this call of bulk work. A flow is first known by a large one. */
  boolean appliesTo(Flow flow, boolean isSmall, long nowNanos) {
    Flow other = bystander;
    if (other == null || isAlone(nowNanos) || (isSmall && !flow.pace.isPaced(nowNanos))) {
      return false;
    }
    boolean isHeavy = flow.rank(nowNanos) - other.rank(nowNanos) > HEAVY;
    if (isHeavy) {
      flow.pace.pacedNanos = nowNanos;
      flow.pace.wasPaced = true;
      window.noteBulk(nowNanos);
    }
    return isHeavy;
  }

  /**
   * Gives the time to {@code start}, which must never wait, on this thread or later on another.
   *
   * @param leftNanos of the call's timeout
   */
  void submit(Flow flow, long leftNanos, LongConsumer start) {
    long now = environment.nanos();
    double rank = flow.rank(now);
    synchronized (this) {
      var call = new Waiting(flow, rank, numbered++, now, leftNanos, start);
      waiting.add(call);
      byLatest.add(call);
    }
    startWhatIsDue();
  }

  /** The last answer of a call that was submitted has left. */
  void ended(Flow flow, long begunNanos) {
    long tookNanos = environment.nanos() - begunNanos;
    long usual = flow.pace.usualCallNanos;
    flow.pace.usualCallNanos = usual + (Math.min(tookNanos, LONGEST_CALL_NANOS) - usual) / 4;
  }

  /** A small call has been answered, and did not wait for its shard. */
  void noteSmallCall(Flow flow, long tookNanos, long nowNanos) {
    if (!flow.pace.isPaced(nowNanos)) {
      // Written seldom, since every thread reads them.
      if (bystander == null || nowNanos - bystanderNanos > ALONE_AFTER_NANOS / 100) {
        bystanderNanos = nowNanos;
        bystander = flow;
      }
      window.noteSmallCall(tookNanos, nowNanos);
    }
  }

  /** The most that a client of this flow should have unanswered. */
  int mostCredit(Flow flow) {
    if (!flow.pace.wasPaced) {
      return Integer.MAX_VALUE;
    }
    long now = environment.nanos();
    return flow.pace.isPaced(now) ? (int) (width(now) * CREDIT_BYTES) : Integer.MAX_VALUE;
  }

  private boolean isAlone(long nowNanos) {
    return nowNanos - bystanderNanos > ALONE_AFTER_NANOS;
  }

  private double width(long nowNanos) {
    if (isClosed || isAlone(nowNanos)) {
      return BulkWindow.OPEN;
    }
    return recovering ? BulkWindow.LEAST : window.width();
  }

  private synchronized int depth() {
    return waiting.size();
  }

  private void startWhatIsDue() {
    long now = environment.nanos();
    for (Waiting due : takeDue(now)) {
      waits.record(Duration.ofNanos(now - due.sinceNanos));
      due.start.accept(now);
    }
  }

  /** Calls begin as far apart as keeps the window full, so one that hangs holds up no other. */
  private synchronized List<Waiting> takeDue(long nowNanos) {
    var due = new ArrayList<Waiting>();
    double width = width(nowNanos);
    while (!waiting.isEmpty()) {
      Waiting next = waiting.first();
      long longest = next.leftNanos / PARTS_OF_THE_TIMEOUT / waiting.size();
      long gap = width >= BulkWindow.OPEN ? 0 : (long) ((double) startedCallNanos / width);
      long dueNanos = startedNanos + Math.min(gap, longest);
      if (byLatest.first().latestNanos() - dueNanos < 0) {
        next = byLatest.first();
        dueNanos = next.latestNanos();
      }
      if (nowNanos - dueNanos < 0) {
        alarm.setBy(dueNanos, nowNanos);
        break;
      }
      startedNanos = nowNanos;
      startedCallNanos = next.flow.pace.usualCallNanos;
      waiting.remove(next);
      byLatest.remove(next);
      due.add(next);
    }
    return due;
  }
}
