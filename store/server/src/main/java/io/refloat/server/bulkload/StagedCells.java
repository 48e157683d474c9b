package io.refloat.server.bulkload;

import static com.google.common.base.Preconditions.checkArgument;

import io.refloat.protocol.PackedCell;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.SenderBehindException;
import io.refloat.shard.model.TimestampUnit;
import io.refloat.shard.model.WriterLag;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Checks the cells that a client sends for one file, gives them timestamps, and passes them on. */
final class StagedCells {
  private final Schema schema;
  private final KeyRange shardRange;
  private final long lagOfSender;
  private final ToLongFunction<byte[]> timestamps;
  private final Consumer<StoredCell> sink;
  private final PackedCell last = new PackedCell();
  private final StoredCell stored = new StoredCell();

  /**
   * A cell without a timestamp waits here while those of its column pass that lie in the future.
   */
  private final PackedCell untimed = new PackedCell();

  private boolean holdsUntimed;
  private long pickedTimestamp;
  private long highestPicked = -1;
  private byte @Nullable [] firstRow;

  /**
   * The timestamps to give, and as the file was begun, the time and the client's, in microseconds.
   */
  record Times(ToLongFunction<byte[]> picked, long now, long ofSender) {}

  StagedCells(Schema schema, KeyRange shardRange, Times times, Consumer<StoredCell> sink) {
    this.lagOfSender = WriterLag.between(times.ofSender(), times.now());
    this.schema = schema;
    this.shardRange = shardRange;
    this.timestamps = times.picked();
    this.sink = sink;
  }

  /** Throws an {@link IllegalArgumentException} for a bad cell, and is then of no more use. */
  void addAll(byte[] chunk) {
    var cells = ByteBuffer.wrap(chunk);
    var cell = new PackedCell();
    for (int offset = 0; offset < chunk.length; offset = cell.end()) {
      add(cell.moveToReceived(cells, offset));
    }
  }

  private void add(PackedCell cell) {
    if (firstRow == null) {
      firstRow = cell.copyRow();
    } else {
      checkArgument(last.compareTo(cell) < 0, "the cells are not in order");
    }
    last.moveTo(cell);
    if (holdsUntimed) {
      boolean sameColumn = cell.timestamp() >= pickedTimestamp && untimed.compareColumn(cell) == 0;
      if (!sameColumn) {
        releaseUntimed();
      } else if (cell.timestamp() == pickedTimestamp) {
        return;
      }
    }
    if (cell.timestamp() == PackedCell.NO_TIMESTAMP) {
      untimed.moveTo(cell);
      long micros = schema.roundedDown(timestamps.applyAsLong(cell.copyRow()));
      pickedTimestamp = schema.unit().atOrBefore(micros);
      highestPicked = Math.max(highestPicked, micros);
      holdsUntimed = true;
    } else {
      pass(cell, cell.timestamp());
    }
  }

  /** Returns the narrowest range that has all the rows. */
  KeyRange finish() {
    if (firstRow == null) {
      throw new IllegalArgumentException("a file needs at least one cell");
    }
    releaseUntimed();
    byte[] lastRow = last.copyRow();
    var rows = new KeyRange(firstRow, Arrays.copyOf(lastRow, lastRow.length + 1));
    checkArgument(shardRange.covers(rows), "a row lies outside of the shard");
    return rows;
  }

  /** The highest that it has given, in microseconds, or -1. */
  long pickedTimestamp() {
    return highestPicked;
  }

  private void releaseUntimed() {
    if (holdsUntimed) {
      pass(untimed, pickedTimestamp);
      holdsUntimed = false;
    }
  }

  private void pass(PackedCell cell, long timestamp) {
    FamilySpec family = schema.withId(cell.family());
    if (family == null) {
      throw new IllegalArgumentException("a family has been dropped during the load");
    }
    checkArgument(
        schema.unit() == TimestampUnit.MILLIS || schema.roundedDown(timestamp) == timestamp,
        "a timestamp is too fine for the table");
    // With no limit on age too, since a loaded file keeps no lag for one that is given later.
    if (lagOfSender > 0 && cell.timestamp() != PackedCell.NO_TIMESTAMP) {
      throw new SenderBehindException(lagOfSender);
    }
    var in = new ByteReader(cell.array(), cell.rowStart(), cell.end());
    stored.readRow(in, cell.rowEnd() - cell.rowStart());
    stored.readColumn(CellType.PUT, family.id(), in, cell.qualifierEnd() - cell.rowEnd());
    stored.readValue(in, in.remaining());
    stored.setVersion(timestamp, 0, 0);
    stored.setLimitsVersion(cell.isPicked() ? StoredCell.PICKED : 0, family.limitsVersion());
    sink.accept(stored);
  }
}
