package io.refloat.protocol;

import io.netty.channel.Channel;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.AttributeKey;
import io.refloat.protocol.sockets.NestedSockets;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's counterpart of the {@link Beat}. While a loop has patient writes more often than once
 * in a tick, neither they nor their answers wake it, and it looks at both on the tick. Everything
 * else still wakes it at once. Used by the thread that runs the loop, but for {@link #add}. See
 * journal/decisions/client-ticks.md.
 */
public final class PatientTicks {
  private static final AttributeKey<Boolean> IS_PATIENT = AttributeKey.valueOf("patient");
  private static final long TICK_NANOS = Duration.ofMillis(1).toNanos();

  /** So many tasks within so many ticks begin the ticking, and under half as many end it. */
  private static final int WINDOW = 32;

  private static final int MOST_TASKS_AT_ONCE = 1_024;

  /** Set while this thread reads the answers of a tick. */
  private static final ThreadLocal<@Nullable Set<Runnable>> PUT_OFF = new ThreadLocal<>();

  private final Set<Runnable> putOff = new LinkedHashSet<>();
  private final IoEventLoop loop;
  private final IoHandler io;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile boolean isTicking;
  private @Nullable NestedSockets sockets;
  private long nextTickNanos;
  private long windowBeganNanos = System.nanoTime();
  private int tasksInWindow;

  PatientTicks(IoEventLoop loop, IoHandler io) {
    this.loop = loop;
    this.io = io;
  }

  /** For a connection that carries nothing but patient writes. */
  static Channel newChannel() {
    var channel = new EpollSocketChannel();
    channel.attr(IS_PATIENT).set(true);
    return channel;
  }

  IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof Channel.Unsafe it && it.voidPromise().channel().hasAttr(IS_PATIENT))) {
      return io.register(handle);
    }
    if (sockets == null) {
      sockets = new NestedSockets(loop, io);
    }
    return sockets.register(handle);
  }

  /** For any thread. True if a tick will find the task, and false if the loop must be woken. */
  boolean add(Runnable task) {
    tasks.add(task);
    return isTicking;
  }

  /** For how long the loop may sleep, as far as this is concerned. */
  long nanosUntilDue() {
    if (isTicking) {
      return Math.max(nextTickNanos - System.nanoTime(), 0);
    }
    return tasks.isEmpty() ? Long.MAX_VALUE : 0;
  }

  /** Called in each of the loop's turns. */
  void runWhatIsDue(Consumer<Runnable> runSafely) {
    if (nanosUntilDue() > 0) {
      return;
    }
    long now = System.nanoTime();
    nextTickNanos = now + TICK_NANOS;
    int count = 0;
    for (Runnable task; count < MOST_TASKS_AT_ONCE && (task = tasks.poll()) != null; count++) {
      runSafely.accept(task);
    }
    if (isTicking && sockets != null) {
      readAnswers(sockets, runSafely);
    }
    notePace(count, now);
  }

  /** Runs {@code wake} now or, if this thread is reading a tick's answers, once for them all. */
  public static void afterAnswers(Runnable wake) {
    Set<Runnable> later = PUT_OFF.get();
    if (later == null) {
      wake.run();
    } else {
      later.add(wake);
    }
  }

  private void readAnswers(NestedSockets ready, Consumer<Runnable> runSafely) {
    PUT_OFF.set(putOff);
    try {
      ready.serve();
    } finally {
      PUT_OFF.set(null);
      putOff.forEach(runSafely);
      putOff.clear();
    }
  }

  private void notePace(int count, long nowNanos) {
    tasksInWindow += count;
    boolean isOver = nowNanos - windowBeganNanos >= WINDOW * TICK_NANOS;
    boolean ticks = isTicking ? !isOver || tasksInWindow >= WINDOW / 2 : tasksInWindow >= WINDOW;
    if (isOver || ticks != isTicking) {
      windowBeganNanos = nowNanos;
      tasksInWindow = 0;
    }
    // In this order, so that no error leaves the sockets unwatched with no tick to come.
    if (ticks && !isTicking) {
      isTicking = true;
    }
    if (sockets != null) {
      sockets.wakeTheLoop(!ticks);
    }
    if (!ticks && isTicking) {
      isTicking = false;
    }
  }
}
