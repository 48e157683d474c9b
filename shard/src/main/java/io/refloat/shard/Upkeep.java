package io.refloat.shard;

import io.refloat.shard.compaction.CompactionPlan;
import io.refloat.shard.file.Checkpoint;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Flushes and compactions. Each writes its file first and only then changes the shard, in one step,
 * so one that fails has changed nothing that matters and can simply be run again.
 */
final class Upkeep {
  /** What the reported files hold. */
  record Flushed(long through, boolean pieces) {}

  private final ShardHost host;
  private final Contents contents;
  private final WritePath writes;
  private final FileMaker files;
  private final Lock flushing = new ReentrantLock();
  private final Lock compacting = new ReentrantLock();

  /** Held from installing a flushed file to reporting it, so that its removal is reported later. */
  private final Lock reporting = new ReentrantLock();

  private volatile Flushed flushed;

  Upkeep(ShardHost host, Contents contents, WritePath writes, FileMaker files, boolean hasPieces) {
    this.host = host;
    this.contents = contents;
    this.writes = writes;
    this.files = files;
    this.flushed = new Flushed(0, !hasPieces);
  }

  void flush(BooleanSupplier cancelled) throws InterruptedException {
    flushing.lockInterruptibly();
    try {
      if (flushed.pieces() && flushed.through() == writes.lastCounter()) {
        return;
      }
      Checkpoint checkpoint = writes.freeze().awaitDurable();
      SortedFile file = files.flush(contents.current().frozen(), checkpoint, cancelled);
      installFlushed(file, checkpoint.asOf().counter());
    } finally {
      flushing.unlock();
    }
  }

  private void installFlushed(SortedFile file, long through) {
    reporting.lock();
    try {
      Sources before = contents.replace(sources -> sources.withFlushed(file));
      flushed = new Flushed(through, true);
      report(Stream.concat(before.spilled().stream(), Stream.of(file)).toList(), List.of());
    } finally {
      reporting.unlock();
    }
  }

  @Nullable CompactionPlan compactionPlan() {
    return CompactionPlan.of(contents.current().files(), files.blockBytes());
  }

  void compact(BooleanSupplier cancelled) throws InterruptedException {
    compacting.lockInterruptibly();
    try {
      CompactionPlan plan = compactionPlan();
      if (plan == null) {
        return;
      }
      // The inputs' checkpoints go with them, and the present one knows all that they did.
      SortedFile output = files.compact(plan, writes.checkpoint().awaitDurable(), cancelled);
      contents.replace(sources -> sources.withCompacted(plan.inputs(), output)).readers().drain();
      report(List.of(output), plan.inputs());
    } finally {
      compacting.unlock();
    }
  }

  private void report(List<SortedFile> added, List<SortedFile> removed) {
    reporting.lock();
    try {
      host.filesChanged(
          new FileChange(
              added.stream().map(SortedFile::ref).toList(),
              removed.stream().map(SortedFile::ref).toList(),
              flushed.through(),
              flushed.pieces(),
              files.takeAbandoned()));
    } finally {
      reporting.unlock();
    }
  }

  Flushed flushed() {
    return flushed;
  }
}
