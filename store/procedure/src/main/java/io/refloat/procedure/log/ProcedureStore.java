package io.refloat.procedure.log;

import io.refloat.environment.Environment;
import io.refloat.procedure.Domain;
import io.refloat.procedure.state.EngineSnapshotFormat;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StorageProbe;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Optional;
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
  private static final int SNAPSHOT_VERSION = 2;

  /** The highest generation that has been claimed. */
  public long latestGeneration() {
    return storage.generation(layout.counter());
  }

  /** Begins to watch whether its storage answers. */
  public StorageProbe probe(Environment environment) {
    return new StorageProbe(storage, environment);
  }

  /**
   * Stores what a replica holds, and returns its size. It holds only acknowledged entries, so
   * anyone may do this.
   */
  public long writeSnapshot(LogReplayer<S, C, E> replica) {
    ProcedureLogPosition position = replica.position();
    try (FileWriter file = storage.createFile(layout.snapshot(position.index()))) {
      var blocks = new ChecksummedBlocks.Output(file);
      var header = new DataOutputStream(blocks);
      header.writeInt(SNAPSHOT_VERSION);
      header.writeLong(position.generation());
      header.writeLong(position.entry());
      header.writeLong(position.index());
      header.writeUTF(position.writer());
      EngineSnapshotFormat.write(replica.ledger(), blocks);
      long bytes = blocks.finish();
      file.commit();
      return bytes;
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
    layout.snapshots(storage).stream()
        .filter(index -> index < kept.index())
        .forEach(index -> storage.delete(layout.snapshot(index)));
    layout.logs(storage).stream()
        .filter(generation -> generation < kept.generation())
        .forEach(generation -> storage.delete(layout.log(generation)));
  }

  EngineSnapshot<S, C, E> empty() {
    return new EngineSnapshot<>(ProcedureLogPosition.START, new EngineState<>(domain, retention));
  }

  /** The newest snapshot past {@code position} that is not damaged. */
  Optional<EngineSnapshot<S, C, E>> newestAfter(ProcedureLogPosition position) {
    var indexes = new ArrayDeque<>(layout.snapshots(storage));
    while (!indexes.isEmpty() && indexes.getLast() > position.index()) {
      long index = indexes.removeLast();
      try {
        return Optional.of(readSnapshot(index));
      } catch (IOException | RuntimeException e) {
        if (e instanceof StorageException trouble && trouble.reason() == Reason.NOT_FOUND) {
          // Dropped since we listed it, so there are newer ones.
          indexes = new ArrayDeque<>(layout.snapshots(storage));
        } else if (e instanceof StorageException trouble && trouble.reason() != Reason.CORRUPT) {
          throw trouble;
        } else {
          log.warn("Passing over the damaged snapshot {}", layout.snapshot(index), e);
        }
      }
    }
    return Optional.empty();
  }

  private EngineSnapshot<S, C, E> readSnapshot(long index) throws IOException {
    var blocks = new ChecksummedBlocks.Input(storage.openFile(layout.snapshot(index)), environment);
    var header = new DataInputStream(blocks);
    int version = header.readInt();
    if (version != SNAPSHOT_VERSION) {
      throw new IOException("it has version " + version + ", and we read only " + SNAPSHOT_VERSION);
    }
    var position =
        new ProcedureLogPosition(
            header.readLong(), header.readLong(), header.readLong(), header.readUTF());
    if (position.index() != index) {
      throw new IOException("it is the snapshot of index " + position.index());
    }
    return new EngineSnapshot<>(position, EngineSnapshotFormat.read(domain, retention, blocks));
  }
}
