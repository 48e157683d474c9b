package io.refloat.shard.run;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.file.BlockCache;
import io.refloat.shard.file.FileBytes;
import io.refloat.shard.file.FileLayout;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.file.SortedFileWriter;
import io.refloat.shard.file.WriteHistorySnapshot;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.RunOutline;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Makes and opens the runs of one epoch, as far as they lie in a range. */
public record RunFormat(BlockCache cache, Epoch epoch, KeyRange range) {
  /** A run of the edits from above {@code after} up to the checkpoint's. */
  public SortedRun make(
      FileLayout layout,
      long after,
      int depth,
      Consumer<SortedFileWriter> cells,
      WriteHistorySnapshot checkpoint) {
    var bytes = new MemoryFile();
    var writer = new SortedFileWriter(bytes::write, layout);
    cells.accept(writer);
    long length = writer.finish(checkpoint);
    var outline = new RunOutline(after, checkpoint.asOf().counter(), length, writer.tailBytes());
    ByteBuffer tail = bytes.read(length - outline.tailBytes(), outline.tailBytes());
    return new SortedRun(outline, depth, bytes, open(outline, bytes, tail).file());
  }

  /** Waits for the read of its tail, and makes no other. */
  public SortedFile.Opened open(CheckpointedRun run) {
    RunOutline outline = run.outline();
    try {
      var bytes = new FileBytes.Slice(run.file(), run.offset(), outline.bytes());
      SortedFile.Opened opened = open(outline, bytes, run.tail().get());
      Sequence asOf = opened.checkpoint().asOf();
      if (!asOf.equals(new Sequence(epoch.value(), outline.through()))) {
        throw new CorruptDataException("it is another, which ends at " + asOf);
      }
      return opened;
    } catch (CorruptDataException e) {
      throw new CorruptDataException("the run in " + run.path() + " at " + run.offset(), e);
    }
  }

  /** A run has the same bytes wherever it lies, so the cache knows it by its edits. */
  private SortedFile.Opened open(RunOutline outline, FileBytes bytes, ByteBuffer tail) {
    var name =
        new StoragePath("run/" + epoch.value() + "/" + outline.after() + "-" + outline.through());
    var ref = new FileRef(name, outline.bytes(), range);
    return SortedFile.openHoldingTail(bytes, cache, ref, tail);
  }
}
