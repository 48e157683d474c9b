package io.refloat.server.lifecycle;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The span of one incarnation, and the threads that work for it. It ends once and for good, which
 * interrupts them all. Ending is always safe: whatever was acknowledged is in the log, and the
 * coordinator recovers it from there.
 */
public final class Lifetime {
  private static final Logger log = LoggerFactory.getLogger(Lifetime.class);

  private final String name;
  private final Environment environment;
  private final CountDownLatch ended = new CountDownLatch(1);
  private final Set<Runnable> atEnd = new LinkedHashSet<>(); // guarded by this

  private volatile boolean endedByBug;

  public Lifetime(String name, Environment environment) {
    this.name = name;
    this.environment = environment;
  }

  public Environment environment() {
    return environment;
  }

  public boolean isOver() {
    return ended.getCount() == 0;
  }

  public boolean hasEndedByBug() {
    return endedByBug;
  }

  public void awaitEnd() throws InterruptedException {
    ended.await();
  }

  /** Ends the lifetime, unless it is over already. Never blocks. */
  public void end(String why) {
    List<Runnable> actions;
    synchronized (this) {
      if (isOver()) {
        return;
      }
      ended.countDown();
      actions = new ArrayList<>(atEnd);
      atEnd.clear();
    }
    log.info("{} has ended: {}", name, why);
    actions.forEach(Runnable::run);
  }

  /** Ends the lifetime because of a failure that may have left its memory in any state. */
  public void endByBug(Throwable bug) {
    boolean first = !isOver();
    if (first) {
      endedByBug = true;
    }
    end("an internal error: " + bug);
    if (first) {
      log.error("{} gave up after an internal error", name, bug);
    }
  }

  /** Completes with true as soon as the lifetime is over, or with false after {@code wait}. */
  public CompletableFuture<Boolean> endsWithin(Duration wait) {
    var over = new CompletableFuture<Boolean>();
    Runnable tell = () -> over.complete(true);
    Environment.Alarm alarm = environment.after(wait, () -> over.complete(false));
    runAtEnd(tell);
    return over.whenComplete(
        (result, failure) -> {
          alarm.cancel();
          forget(tell);
        });
  }

  /** Starts a cheap thread for work that mostly waits. */
  public void start(String threadName, Work work) {
    environment.start(threadName, () -> run(work));
  }

  /** Starts a thread for work that computes for long or must be punctual. */
  public void startDedicated(String threadName, Work work) {
    environment.startDedicated(threadName, () -> run(work));
  }

  private void run(Work work) {
    Runnable interrupt = Thread.currentThread()::interrupt;
    runAtEnd(interrupt);
    try {
      work.run();
    } catch (InterruptedException e) {
      end("its thread " + Thread.currentThread().getName() + " was interrupted");
    } catch (RuntimeException | Error e) {
      endByBug(e);
    } finally {
      forget(interrupt);
    }
  }

  /** Runs {@code action}, which must not block, as soon as the lifetime is over. */
  public void runAtEnd(Runnable action) {
    synchronized (this) {
      if (!isOver()) {
        atEnd.add(action);
        return;
      }
    }
    action.run();
  }

  private synchronized void forget(Runnable action) {
    atEnd.remove(action);
  }

  /** What a thread does. An unchecked exception that it lets out ends the lifetime. */
  public interface Work {
    void run() throws InterruptedException;
  }
}
