package io.refloat.server.bulkload;

import io.refloat.shard.LoadedFiles;
import io.refloat.shard.ShardSettings;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.file.SortedFileWriter;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Schema;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.util.concurrent.ExecutionException;

/** One file of a bulk load, while it is being written. For one thread at a time. */
final class StagedFileWriter implements AutoCloseable {
  /**
   * That of a flush, as other writes get. journal/decisions/bulk-load.md compares it with a
   * compaction's.
   */
  private static final FileLayout LAYOUT = FileLayout.small(ShardSettings.DEFAULT.blockBytes());

  private final StoragePath path;
  private final FileWriter file;
  private final SortedFileWriter writer;
  private final StagedCells cells;
  private final RowTimestamps timestamps;

  StagedFileWriter(
      SharedStorage storage,
      StoragePath path,
      Schema schema,
      KeyRange shardRange,
      StagedCells.Times times,
      RowTimestamps timestamps) {
    this.timestamps = timestamps;
    this.path = path;
    file = storage.createFile(path);
    writer = new SortedFileWriter(file::write, LAYOUT);
    cells = new StagedCells(schema, shardRange, times, writer::add);
  }

  void append(byte[] chunk) {
    cells.addAll(chunk);
  }

  FileRef commit() throws InterruptedException, ExecutionException {
    timestamps.confirm();
    KeyRange rows = cells.finish();
    long bytes = writer.finish(LoadedFiles.checkpoint(cells.pickedTimestamp()));
    return new FileRef(path, bytes, rows, file.commit());
  }

  @Override
  public void close() {
    file.close();
  }
}
