package io.refloat.drill.storage.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.refloat.drill.Violations;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What all the threads of a workload share. */
final class Session implements AutoCloseable {
  private static final int CLIENTS = 4;

  private final Environment environment;
  private final Workload.Settings settings;
  private final Supplier<SharedStorage> connector;
  private final Stopwatch stopwatch;
  private final Violations violations;
  private final List<SharedStorage> clients;
  private final Ledger ledger = new Ledger();
  private final Set<Signal> resting = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Set<Thread> running = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile boolean stopped;
  private volatile boolean closed;

  /** Not from a drill's seed, which may be used twice on one cluster. */
  private final String name;

  Session(
      Environment environment,
      Workload.Settings settings,
      Supplier<SharedStorage> connector,
      Stopwatch stopwatch,
      Violations violations) {
    this.environment = environment;
    this.name = "drill-%08x".formatted(environment.secureRandom().nextInt());
    this.settings = settings;
    this.connector = connector;
    this.stopwatch = stopwatch;
    this.violations = violations;
    this.clients = Stream.generate(connector).limit(CLIENTS).toList();
  }

  Environment environment() {
    return environment;
  }

  Workload.Settings settings() {
    return settings;
  }

  Stopwatch stopwatch() {
    return stopwatch;
  }

  Ledger ledger() {
    return ledger;
  }

  Patience patience() {
    return new Patience(environment, settings.patience());
  }

  /** What every name in this session begins with. */
  String name() {
    return name;
  }

  StoragePath path(String rest) {
    return new StoragePath(name + "/" + rest);
  }

  /** One of the long-lived clients, which share nothing but the storage. */
  SharedStorage anyClient(RandomGenerator random) {
    return clients.get(random.nextInt(clients.size()));
  }

  /** A client that has cached nothing, for the caller to close. */
  SharedStorage newClient() {
    return connector.get();
  }

  void stop() {
    stopped = true;
    List.copyOf(resting).forEach(Signal::raise);
  }

  boolean isClosed() {
    return closed;
  }

  /** Waits for {@code time}, and says whether the workload is to go on. */
  boolean goesOnAfter(Duration time) throws InterruptedException {
    var stopping = new Signal(environment);
    resting.add(stopping);
    try {
      if (!stopped) {
        stopping.await(time);
      }
      return !stopped;
    } finally {
      resting.remove(stopping);
    }
  }

  /** Does {@code work} on this thread. Whatever it throws is a violation about {@code subject}. */
  void check(Object subject, Work work) {
    try {
      work.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (StorageException e) {
      violations.add(subject + ": " + e.reason(), e);
    } catch (RuntimeException e) {
      violations.add(subject.toString(), e);
    }
  }

  /** The same on a new thread. */
  Thread start(Object subject, Work work) {
    return environment.start(subject.toString(), () -> checkUnlessClosed(subject, work));
  }

  /** Ends every thread, whichever other thread started it, and waits until they have ended. */
  @Override
  public void close() {
    closed = true;
    stop();
    List.copyOf(running).forEach(Thread::interrupt);
    clients.forEach(SharedStorage::close);
    List.copyOf(running)
        .forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, settings.patience()));
  }

  /** A thread is listed before it looks, so that {@link #close} sees it or it sees that. */
  private void checkUnlessClosed(Object subject, Work work) {
    running.add(Thread.currentThread());
    try {
      if (!closed) {
        check(subject, work);
      }
    } finally {
      running.remove(Thread.currentThread());
    }
  }

  interface Work {
    void run() throws InterruptedException;
  }
}
