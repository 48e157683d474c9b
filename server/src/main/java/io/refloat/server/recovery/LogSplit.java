package io.refloat.server.recovery;

import io.refloat.environment.Environment;
import io.refloat.server.recovery.SplitTask.Extent;
import io.refloat.shard.edit.EditScanner;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link SplitTask}: reads the entries, groups their edits by epoch in memory, and
 * writes the groups end to end. Edits are copied as they are, each with its checksum, which is
 * checked here and again on replay.
 *
 * <p>A task normally fits in memory and takes one pass. When it does not, the largest group is
 * written as it comes, and other large groups are put off to a further pass over the same entries.
 * The output depends only on the task and the memory limit, so a second run writes the same file.
 */
final class LogSplit {
  private final SplitTask task;
  private final long memoryLimit;
  private final SharedStorage storage;
  private final Environment environment;
  private final LongAdder bytesRead;
  private final List<Extent> extents = new ArrayList<>();
  private @Nullable FileWriter output;
  private long written;

  LogSplit(
      SplitTask task,
      long memoryLimit,
      SharedStorage storage,
      Environment environment,
      LongAdder bytesRead) {
    this.task = task;
    this.memoryLimit = memoryLimit;
    this.storage = storage;
    this.environment = environment;
    this.bytesRead = bytesRead;
  }

  /** Returns once the output is committed. With no extents there is no output. */
  List<Extent> run() throws InterruptedException {
    try {
      SortedMap<Long, Long> epochs = task.flushedThrough();
      while (!epochs.isEmpty()) {
        var pass = new Pass(epochs);
        new LogStretch(task, storage, environment).forEach(pass::group);
        epochs = pass.finish();
      }
      if (output != null) {
        commit(output);
      }
      return extents;
    } finally {
      if (output != null) {
        output.close();
      }
    }
  }

  private void commit(FileWriter file) {
    try {
      file.commit();
    } catch (StorageException e) {
      boolean doneByEarlierRun =
          e.reason() == StorageException.Reason.ALREADY_EXISTS
              && storage.openFile(task.output()).length() == written;
      if (!doneByEarlierRun) {
        throw e;
      }
    }
  }

  private void write(List<ByteBuffer> chunks) {
    for (ByteBuffer chunk : chunks) {
      if (output == null) {
        output = storage.createFile(task.output());
      }
      written += chunk.remaining();
      output.write(chunk);
    }
  }

  private final class Pass {
    private final Map<Long, PieceBuffer> pieces = new LinkedHashMap<>();
    private final SortedMap<Long, Long> putOff = new TreeMap<>();
    private long pieceStart = written;
    private @Nullable PieceBuffer streaming;
    private long held;

    Pass(SortedMap<Long, Long> epochs) {
      epochs.forEach((epoch, flushed) -> pieces.put(epoch, new PieceBuffer(epoch, flushed)));
    }

    void group(byte[] entry) {
      bytesRead.add(entry.length);
      for (var edit = new EditScanner(ByteBuffer.wrap(entry)); edit.next(); ) {
        PieceBuffer piece = pieces.get(edit.epoch());
        if (piece != null) {
          held += piece.offer(edit);
        }
      }
      while (held > memoryLimit) {
        makeRoom();
      }
    }

    private void makeRoom() {
      PieceBuffer largest =
          Collections.max(pieces.values(), Comparator.comparingLong(PieceBuffer::bytes));
      held -= largest.bytes();
      if (streaming == null || streaming.epoch() == largest.epoch()) {
        streaming = largest;
        write(largest.drain());
      } else {
        pieces.remove(largest.epoch());
        putOff.put(largest.epoch(), task.flushedThrough().get(largest.epoch()));
      }
    }

    /** Writes what is held, and returns the epochs that need another pass. */
    SortedMap<Long, Long> finish() {
      if (streaming != null) {
        pieces.remove(streaming.epoch());
        finish(streaming);
      }
      pieces.values().forEach(this::finish);
      return putOff;
    }

    private void finish(PieceBuffer piece) {
      if (piece.edits() > 0) {
        write(piece.drain());
        extents.add(new Extent(piece.epoch(), pieceStart, written - pieceStart, piece.edits()));
        pieceStart = written;
      }
    }
  }
}
