package io.refloat.client;

import io.refloat.environment.EndlessLoop;
import io.refloat.environment.Environment;
import io.refloat.environment.Reminder;
import io.refloat.environment.Signal;
import java.time.Duration;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Completes the futures that the application was given, so that no callback holds up a network
 * thread. One thread does that, and wakes once for a burst of answers. Others join it for as long
 * as it is blocked or behind. See journal/bugs/blocking-call-in-a-callback.md.
 */
final class CallbackThreads implements Executor {
  private static final String THREAD_NAME = "refloat-callbacks";
  private static final Duration LONGEST_WAIT = Duration.ofMillis(5);
  private static final Duration LOOK_EVERY = Duration.ofMillis(1);

  /** Java 17 has no cheap threads, so one is kept between bursts. */
  private static final Duration KEPT_IDLE = Duration.ofSeconds(1);

  /** Work that completes a future, and then runs its callbacks. It is safe to repeat. */
  record Completion(Future<?> future, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  private record Task(Runnable work, long queuedNanos) {}

  private final Environment environment;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final Signal news;
  private final AtomicBoolean hasThread = new AtomicBoolean();
  private final Reminder looks;
  private final AtomicLong finished = new AtomicLong();
  private final AtomicInteger threadsYetToBegin = new AtomicInteger();
  private final Queue<Runnable> dueAtClose = new ConcurrentLinkedQueue<>();
  private final AtomicInteger closers = new AtomicInteger();
  private final AtomicBoolean hasBegunToClose = new AtomicBoolean();
  private volatile boolean hasClosed;

  // What each look leaves for the next.
  private volatile int nextHelpers = 1;
  private volatile long finishedAtLastLook;

  CallbackThreads(Environment environment) {
    this.environment = environment;
    looks = new Reminder(environment, this::look);
    news = new Signal(environment);
  }

  /** The work must not throw, and completing a future never does. */
  @Override
  public void execute(Runnable work) {
    tasks.add(new Task(work, environment.nanos()));
    if (closers.get() > 0) {
      dueAtClose.add(work);
    }
    news.raise();
    if (hasThread.compareAndSet(false, true)) {
      startFirstThread();
    }
    watch();
  }

  /**
   * What {@code closing} completes is complete when this returns, since the process may then end.
   * Its callbacks may still be running, as they may wait for anything. Of several callers only the
   * first runs it, and all wait.
   */
  void awaitCompletionsOf(Runnable closing) {
    closers.incrementAndGet();
    tasks.forEach(task -> dueAtClose.add(task.work));
    try {
      closeOnce(closing);
      for (Iterator<Runnable> due = dueAtClose.iterator(); due.hasNext(); ) {
        Runnable work = due.next();
        // Whoever waits on the future itself is woken only after its later callbacks have run.
        while (work instanceof Completion it && !it.future.isDone()) {
          environment.sleep(LOOK_EVERY);
        }
        due.remove();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closers.decrementAndGet();
    }
  }

  private void closeOnce(Runnable closing) throws InterruptedException {
    if (hasBegunToClose.compareAndSet(false, true)) {
      try {
        closing.run();
      } finally {
        hasClosed = true;
      }
    }
    while (!hasClosed) {
      environment.sleep(LOOK_EVERY);
    }
  }

  private void startFirstThread() {
    try {
      start(this::runUntilIdle);
    } catch (VirtualMachineError e) {
      hasThread.set(false);
      throw e;
    }
  }

  private void start(Runnable work) {
    Runnable counted =
        () -> {
          threadsYetToBegin.decrementAndGet();
          work.run();
        };
    threadsYetToBegin.incrementAndGet();
    environment.start(THREAD_NAME, counted);
  }

  private void runUntilIdle() {
    do {
      try {
        EndlessLoop.untilDone(this::runWhileTasksCome);
      } finally {
        hasThread.set(false);
      }
    } while (!tasks.isEmpty() && hasThread.compareAndSet(false, true));
  }

  private void runWhileTasksCome() {
    while (!tasks.isEmpty()) {
      runAll();
      awaitNews();
    }
  }

  private void awaitNews() {
    long idleSince = environment.nanos();
    try {
      while (tasks.isEmpty() && environment.since(idleSince).compareTo(KEPT_IDLE) < 0) {
        news.await(KEPT_IDLE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runAll() {
    for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
      // One callback's interrupt must not fail the next one's calls.
      Thread.interrupted();
      EndlessLoop.untilDone(task.work);
      finished.incrementAndGet();
    }
  }

  private void watch() {
    if (!tasks.isEmpty()) {
      long now = environment.nanos();
      looks.setBy(now + LONGEST_WAIT.toNanos(), now);
    }
  }

  /** While no callback ends, each may be waiting for one that is queued, so the help doubles. */
  private void look() {
    Task oldest = tasks.peek();
    boolean late =
        oldest != null && environment.since(oldest.queuedNanos).compareTo(LONGEST_WAIT) >= 0;
    long finishedNow = finished.get();
    int helpers = finishedNow == finishedAtLastLook ? nextHelpers : 1;
    int started = late ? (int) tasks.stream().limit(helpers).count() : 0;
    // Cheap threads share a few carriers, and cannot begin while callbacks hold them all.
    boolean lacksCarriers = threadsYetToBegin.get() > 0;
    for (int i = 0; i < started; i++) {
      if (lacksCarriers) {
        environment.startDedicated(THREAD_NAME, this::runAll);
      } else {
        start(this::runAll);
      }
    }
    nextHelpers = Math.max(2 * started, 1);
    finishedAtLastLook = finishedNow;
    watch();
  }
}
