package io.refloat.drill.storage.workload;

import com.google.common.collect.Lists;
import io.refloat.drill.Violations;
import io.refloat.environment.Environment;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Logs, files and a counter, all written, fought over, read back and deleted at the same time. */
public final class Workload implements AutoCloseable {
  private static final int FILE_WRITERS = 2;
  private static final int COUNTER_RIVALS = 2;
  private static final int AUDITORS = 2;

  /** Every so many writers, one keeps each log this many times longer, across several faults. */
  private static final int LONG_LIVED = 6;

  private static final int VERIFIED_BY_A_THREAD = 100;

  private final Session session;
  private final CounterRace counter;
  private final List<Thread> threads = new ArrayList<>();

  /**
   * How hard to work.
   *
   * @param writers how many logs are being written at any time
   * @param betweenBursts a writer's average pause between bursts, which have two appends on average
   * @param longestLife of a log, unless it is one of the long-lived
   * @param patience how long storage may be unavailable
   */
  public record Settings(
      int writers, Duration betweenBursts, Duration longestLife, Duration patience) {}

  /** Each call of {@code connector} gives a new client of the same storage. */
  public Workload(
      Environment environment,
      Settings settings,
      Supplier<SharedStorage> connector,
      Stopwatch stopwatch,
      Violations violations) {
    session = new Session(environment, settings, connector, stopwatch, violations);
    counter = new CounterRace(session);
  }

  public void start(SplittableRandom seeded) {
    Settings settings = session.settings();
    for (int i = 0; i < settings.writers(); i++) {
      long longest = settings.longestLife().toNanos() * (i % LONG_LIVED == 0 ? LONG_LIVED : 1);
      repeat(
          "log-" + i,
          Duration.ZERO,
          seeded.split(),
          (path, random) ->
              new LogLife(session, path, Duration.ofNanos(random.nextLong(longest)), random)
                  .live());
    }
    Duration pause = settings.betweenBursts().multipliedBy(4);
    for (int i = 0; i < FILE_WRITERS; i++) {
      repeat(
          "file-" + i,
          pause.multipliedBy(3),
          seeded.split(),
          (path, random) -> new FileRace(session, path).run(random));
    }
    for (int i = 0; i < COUNTER_RIVALS; i++) {
      repeat("counter", pause, seeded.split(), (_, r) -> counter.advance(session.anyClient(r)));
    }
    for (int i = 0; i < AUDITORS; i++) {
      repeat("audit", pause, seeded.split(), (_, random) -> new Auditor(session).auditOne(random));
    }
  }

  /** Lets everything that has begun come to its end. Abandoned logs stay unfenced. */
  public void finish() throws InterruptedException {
    session.stop();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** After {@link #finish}: reads all that is stored through a new client, and says how many. */
  public int verifyEverything(SplittableRandom seeded) throws InterruptedException {
    List<Stored> all = session.ledger().all();
    try (SharedStorage storage = session.newClient()) {
      // The listing first: fencing a log that had vanished would put its name back.
      session.check("the listing", () -> new Auditor(session).verifyListing(storage));
      session.check("the counter", () -> counter.read(storage));
      for (List<Stored> share : Lists.partition(all, VERIFIED_BY_A_THREAD)) {
        SplittableRandom random = seeded.split();
        threads.add(session.start("verifier", () -> verify(share, storage, random)));
      }
      finish();
    }
    return all.size();
  }

  /** After {@link #finish}: leaves the storage as it was found, but for the counter. */
  public void deleteEverything() throws InterruptedException {
    try (SharedStorage storage = session.newClient()) {
      for (Stored stored : session.ledger().all()) {
        Auditor.delete(session, storage, stored.path());
      }
    }
  }

  /** Appends and files. */
  public long acknowledgedWrites() {
    return session.ledger().acknowledgedCount();
  }

  @Override
  public void close() {
    session.close();
  }

  private void verify(List<Stored> share, SharedStorage storage, SplittableRandom random) {
    share.forEach(stored -> session.check(stored.path(), () -> stored.verify(storage, random)));
  }

  private void repeat(String name, Duration pause, SplittableRandom random, Task task) {
    Session.Work lane =
        () -> {
          for (int round = 0; session.goesOnAfter(pause); round++) {
            StoragePath path = session.path(name + "/" + round);
            SplittableRandom own = random.split();
            session.check(path, () -> task.run(path, own));
          }
        };
    threads.add(session.start(name, lane));
  }

  private interface Task {
    void run(StoragePath freshName, SplittableRandom random) throws InterruptedException;
  }
}
