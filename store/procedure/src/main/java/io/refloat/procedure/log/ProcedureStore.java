package io.refloat.procedure.log;

import io.refloat.environment.Environment;
import io.refloat.procedure.Domain;
import io.refloat.procedure.state.EngineSnapshotFormat;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StorageProbe;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One ledger's logs, snapshots and counter. Safe to use from any thread; calls block. */
public record ProcedureStore<S, C, E>(
    Environment environment,
    SharedStorage storage,
    ProcedureLogPaths layout,
    Domain<S, C, E> domain,
    Retention retention) {
  private static final Logger log = LoggerFactory.getLogger(ProcedureStore.class);

  /** The highest generation that has been claimed. */
  public long latestGeneration() {
    return storage.generation(layout.counter());
  }

  ReplayFailures failures() {
    return new ReplayFailures(environment.metrics());
  }

  /** Begins to watch whether its storage answers. */
  public StorageProbe probe(Environment environment) {
    return new StorageProbe(storage, environment);
  }

  /**
   * Stores what a replica holds, and returns its size. Its last entry must be one that the caller
   * has seen acknowledged. The snapshot lies apart from the one that the replica started from.
   */
  public long writeSnapshot(LogReplayer<S, C, E> replica) {
    return write(
        replica.position(),
        sideAfter(replica.sideOfSnapshot(), replica.ledger()),
        out -> EngineSnapshotFormat.write(replica.ledger(), out));
  }

  /**
   * Copies a ledger that is in use, without blocking. The result stores the copy, and may be run
   * only once every entry before {@code position} is durable.
   */
  public Runnable prepareSnapshot(ProcedureLogPosition position, EngineState<S, C, E> ledger) {
    var copy = new ByteArrayOutputStream();
    try {
      EngineSnapshotFormat.write(ledger, copy);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Side side = sideAfter(Side.ANY, ledger);
    return () -> write(position, side, copy::writeTo);
  }

  private Side sideAfter(Side last, EngineState<S, C, E> ledger) {
    if (!domain.mayTwinLog(ledger.state())) {
      return Side.ANY;
    }
    return last == Side.FIRST ? Side.SECOND : Side.FIRST;
  }

  private long write(ProcedureLogPosition position, Side side, SnapshotForm.Content ledger) {
    try {
      return write(position, side, ledger, SnapshotForm.FILE);
    } catch (StorageException e) {
      // What is left of full disks is kept for the procedure log itself.
      if (e.reason() == Reason.ALREADY_EXISTS || storage.space().isFull()) {
        throw e;
      }
      log.warn("Storage took no file for a snapshot, so it goes into a log: {}", e.getMessage());
      return write(position, side, ledger, SnapshotForm.LOG);
    }
  }

  private long write(
      ProcedureLogPosition position, Side side, SnapshotForm.Content ledger, SnapshotForm form) {
    try {
      return form.write(
          storage,
          layout.snapshot(position.index(), form).path(),
          side,
          blocks -> {
            new SnapshotHeader(position, side).writeTo(blocks);
            ledger.writeTo(blocks);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Drops the snapshots and entries before a snapshot. A deposed process that does this late does
   * no harm: it drops only what its successors could have, and never the last log with an entry.
   */
  public void dropBefore(ProcedureLogPosition kept, long ownGeneration, LogWriter ownLog) {
    if (kept.generation() == ownGeneration) {
      ownLog.trim(kept.entry());
    }
    layout.snapshotsOfEveryForm(storage).stream()
        .filter(it -> it.index() < kept.index())
        .forEach(it -> storage.delete(it.path()));
    layout.logs(storage).stream()
        .filter(generation -> generation < kept.generation())
        .forEach(generation -> storage.delete(layout.log(generation)));
    layout.twins(storage).stream()
        .filter(generation -> generation < kept.generation())
        .forEach(generation -> storage.delete(layout.twin(generation)));
  }

  /** Whether storage lists that snapshot, and every log from it up to the generation given. */
  public boolean listsAllFrom(ProcedureLogPosition snapshot, long generation) {
    List<Long> logs = layout.logs(storage);
    return LongStream.rangeClosed(snapshot.generation(), generation).allMatch(logs::contains)
        && layout.snapshotsOfEveryForm(storage).stream()
            .anyMatch(it -> it.index() >= snapshot.index());
  }

  /** The newest snapshot that can be read, or else the empty ledger before the first log. */
  EngineSnapshot<S, C, E> newestInReach() {
    return newestAfter(ProcedureLogPosition.START, new ArrayList<>())
        .orElseGet(
            () ->
                new EngineSnapshot<>(
                    ProcedureLogPosition.START, new EngineState<>(domain, retention), Side.ANY));
  }

  /**
   * The newest snapshot past {@code position} that can be read. Fails rather than find none while
   * one is only out of reach.
   */
  Optional<EngineSnapshot<S, C, E>> newestAfter(ProcedureLogPosition position) {
    var outOfReach = new ArrayList<StorageException>();
    Optional<EngineSnapshot<S, C, E>> newest = newestAfter(position, outOfReach);
    if (newest.isEmpty() && !outOfReach.isEmpty()) {
      throw outOfReach.getFirst();
    }
    return newest;
  }

  private Optional<EngineSnapshot<S, C, E>> newestAfter(
      ProcedureLogPosition position, List<StorageException> outOfReach) {
    var listed = new ArrayDeque<>(layout.snapshotsOfEveryForm(storage));
    while (!listed.isEmpty() && listed.getLast().index() > position.index()) {
      ProcedureLogPaths.Snapshot newest = listed.removeLast();
      try {
        return Optional.of(readSnapshot(newest));
      } catch (IOException | RuntimeException e) {
        if (e instanceof StorageException trouble && trouble.reason() == Reason.NOT_FOUND) {
          // Dropped since we listed it, so there are newer ones.
          listed = new ArrayDeque<>(layout.snapshotsOfEveryForm(storage));
        } else if (e instanceof StorageException trouble && trouble.reason() != Reason.CORRUPT) {
          if (Thread.currentThread().isInterrupted()) {
            throw trouble;
          }
          log.warn("Passing over the snapshot {}: {}", newest.path(), trouble.getMessage());
          outOfReach.add(trouble);
        } else {
          failures().noteIfBug("reading the snapshot " + newest.path(), e);
          log.warn("Passing over the damaged snapshot {}", newest.path(), e);
        }
      }
    }
    return Optional.empty();
  }

  private EngineSnapshot<S, C, E> readSnapshot(ProcedureLogPaths.Snapshot stored)
      throws IOException {
    InputStream blocks = stored.form().read(storage, stored.path(), environment);
    SnapshotHeader header = SnapshotHeader.read(blocks, stored.index());
    return new EngineSnapshot<>(
        header.position(), EngineSnapshotFormat.read(domain, retention, blocks), header.side());
  }
}
