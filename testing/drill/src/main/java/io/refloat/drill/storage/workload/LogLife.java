package io.refloat.drill.storage.workload;

import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One log from its creation to one of the ends that logs come to. */
final class LogLife {
  private static final int SEALERS = 3;
  private static final int SENT_AFTER_FENCE = 3;
  private static final Duration BETWEEN_TRIMS = Duration.ofSeconds(2);

  private final Session session;
  private final SplittableRandom random;
  private final Duration span;
  private final LogHistory history;
  private final WrittenLog log;

  LogLife(Session session, StoragePath path, Duration span, SplittableRandom random) {
    this.session = session;
    this.random = random;
    this.span = span;
    this.history = new LogHistory(path);
    this.log = new WrittenLog(session, history);
  }

  void live() throws InterruptedException {
    switch (random.nextInt(20)) {
      case 0 -> beFencedBeforeCreation();
      case 1, 2 -> beDeletedWhileWritten();
      case 3, 4, 5 -> beAbandoned();
      default -> beFencedWhileWritten();
    }
  }

  /** A zombie: the writer carries on while rivals fence its log, and a follower reads along. */
  private void beFencedWhileWritten() throws InterruptedException {
    Optional<LogWriter> created = create(session.anyClient(random));
    if (created.isEmpty()) {
      return;
    }
    try (LogWriter writer = created.get()) {
      var threads = new ArrayList<>(List.of(startWriting(writer)));
      SharedStorage follower = session.anyClient(random);
      threads.add(session.start(log.path(), () -> log.readToEnd(follower, 0)));
      trimNowAndThen(writer);
      for (int i = 0; i < SEALERS; i++) {
        threads.add(startSealing(writer, random.split()));
      }
      for (Thread thread : threads) {
        thread.join();
      }
    }
    session.ledger().keep(log);
  }

  /** A crash: the writer vanishes with appends in flight, and is fenced some faults later. */
  private void beAbandoned() throws InterruptedException {
    Appender appender;
    LogWriter writer;
    try (SharedStorage doomed = session.newClient()) {
      Optional<LogWriter> created = create(doomed);
      if (created.isEmpty()) {
        return;
      }
      writer = created.get();
      appender = new Appender(session, history, writer);
      long start = session.environment().nanos();
      appender.appendUntil(() -> session.environment().nanos() - start > span.toNanos(), random);
      appender.append();
    }
    writer.close();
    appender.awaitAll();
    session.ledger().keep(log);
  }

  private void beDeletedWhileWritten() throws InterruptedException {
    Optional<LogWriter> created = create(session.anyClient(random));
    if (created.isEmpty()) {
      return;
    }
    try (LogWriter writer = created.get()) {
      Thread writing = startWriting(writer);
      session.goesOnAfter(span);
      history.fencing(session.environment().nanos());
      Auditor.delete(session, session.anyClient(random), log.path());
      history.cutOff();
      writing.join();
    }
  }

  private void beFencedBeforeCreation() throws InterruptedException {
    log.fence(session.anyClient(random));
    SharedStorage late = session.anyClient(random);
    Optional<LogWriter> writer =
        session.patience().insistUnless(Reason.ALREADY_EXISTS, () -> log.making(late::createLog));
    writer.ifPresent(LogWriter::close);
    BrokenPromise.unless(writer.isEmpty(), "it was created after it had been fenced");
    // Not before, since the auditor may delete what is kept, and that frees the name.
    session.ledger().keep(log);
  }

  /** With no answer the log may exist, with a writer that nobody has. It must be empty then. */
  private Optional<LogWriter> create(SharedStorage storage) throws InterruptedException {
    try {
      return Optional.of(log.making(storage::createLog));
    } catch (StorageException e) {
      if (e.reason() != Reason.UNAVAILABLE) {
        throw e;
      }
      log.fence(storage);
      session.ledger().keep(log);
      return Optional.empty();
    }
  }

  private Thread startWriting(LogWriter writer) {
    SplittableRandom pace = random.split();
    return session.start(
        log.path(),
        () -> {
          var appender = new Appender(session, history, writer);
          appender.appendUntil(() -> history.isCutOff() || session.isClosed(), pace);
          for (int i = 0; i < SENT_AFTER_FENCE; i++) {
            appender.append();
          }
          appender.awaitAll();
        });
  }

  /** Sealers start within a few milliseconds of one another, so that their steps interleave. */
  private Thread startSealing(LogWriter writer, SplittableRandom own) {
    return session.start(
        log.path(),
        () -> {
          session
              .environment()
              .sleep(Duration.ofNanos(own.nextLong(Duration.ofMillis(5).toNanos())));
          SharedStorage storage = session.anyClient(own);
          long first = log.fence(storage).first();
          CompletableFuture<Boolean> confirmed = writer.confirmUnfenced(_ -> {});
          log.readToEnd(storage, first);
          BrokenPromise.unless(!confirmed.join(), "its writer was confirmed after the fence");
        });
  }

  /** Lets the log's span pass. Trims only what the follower has read, so that it loses nothing. */
  private void trimNowAndThen(LogWriter writer) throws InterruptedException {
    long trims = span.dividedBy(BETWEEN_TRIMS);
    for (long done = 0; session.goesOnAfter(span.dividedBy(trims + 1)) && done < trims; done++) {
      long before = Math.min(history.readCount(), history.acknowledgedCount()) / 2;
      history.trimming(before);
      try {
        writer.trim(before);
      } catch (StorageException e) {
        if (e.reason() != Reason.UNAVAILABLE) {
          throw e;
        }
      }
    }
  }
}
