package io.refloat.server.checkpoint;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.ClosingCheckpoint;
import io.refloat.server.checkpoint.CheckpointBarrier.Part;
import io.refloat.server.checkpoint.CheckpointWriter.Written;
import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostingContext;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes many shards with one file, which has the runs of them all. Their next owners read it as an
 * heir reads a dead server's checkpoint. It refers to no other file, so it outlives the rounds of
 * the {@link Checkpointer}. If it cannot be written, the shards are flushed. See
 * journal/decisions/closing-checkpoints.md.
 */
public final class ClosingCheckpointer {
  private static final Logger log = LoggerFactory.getLogger(ClosingCheckpointer.class);
  private static final long ITS_ONLY_FILE = 1;

  private final long incarnation;
  private final HostingContext host;
  private final SharedStorage storage;
  private long lastNumber;

  /** It may wait long for a coordinator, and so keeps no run in memory. */
  private record Unreported(ClosingCheckpoint report, List<CheckpointBarrier.Flush> flushes) {}

  public ClosingCheckpointer(long incarnation, HostingContext host, SharedStorage storage) {
    this.incarnation = incarnation;
    this.host = host;
    this.storage = storage;
  }

  public void closeUntilOver() throws InterruptedException {
    while (!host.lifetime().isOver()) {
      List<HostedShard> shards = host.closing().take();
      OptionalLong id = StorageLayout.closingCheckpoint(incarnation, ++lastNumber);
      try {
        // On full disks a flush may use the reserve, and frees the log for good.
        if (id.isPresent() && !storage.space().isFull()) {
          report(write(id.getAsLong(), shards));
        }
      } catch (StorageException | CancellationException e) {
        log.info(
            "Flushing {} closing shards, for want of a checkpoint: {}",
            shards.size(),
            e.toString());
      }
      shards.forEach(HostedShard::stopAwaitingCheckpoint);
    }
  }

  private Unreported write(long id, List<HostedShard> shards) throws InterruptedException {
    CheckpointBarrier cut = CheckpointBarrier.of(() -> shards, host.log());
    if (cut.parts().isEmpty()) {
      throw new CancellationException("all have been flushed meanwhile");
    }
    var report = ClosingCheckpoint.newBuilder().setId(id);
    for (Part part : cut.parts()) {
      requireEveryEdit(part);
      report
          .addPartsBuilder()
          .setShardId(part.hosted().id().value())
          .setEpoch(part.hosted().epoch().value())
          .setBytes(part.sealed().runs().stream().mapToLong(it -> it.outline().bytes()).sum());
    }
    var layout =
        new CheckpointWriter(ITS_ONLY_FILE, cut, Written.nothing(), new LinkedHashMap<>(), false);
    var path = new StoragePath(StorageLayout.aheadFile(id, ITS_ONLY_FILE));
    try (FileWriter file = storage.createFile(path)) {
      layout.writeTo(file).place().encodeInto(report.getManifestBuilder());
    }
    return new Unreported(report.build(), cut.flushes());
  }

  /** No tail follows these runs, so no gap would give a missing edit away. */
  private static void requireEveryEdit(Part part) {
    long through =
        part.sealed().runs().isEmpty()
            ? part.sealed().flushedThrough()
            : part.sealed().runs().getLast().outline().through();
    if (through != part.hosted().ledger().lastCounter()) {
      throw new CancellationException(part.hosted().id() + " has edits after its last run");
    }
  }

  private void report(Unreported written) throws InterruptedException {
    for (CheckpointBarrier.Flush flush : written.flushes()) {
      flush.awaitRecorded(host.lifetime().environment());
    }
    List<HostedShard> shards =
        written.flushes().stream().map(CheckpointBarrier.Flush::hosted).toList();
    shards.forEach(HostedShard::beginHandover);
    boolean isRecorded = host.reports().record(written.report());
    shards.forEach(shard -> shard.endHandover(isRecorded));
  }
}
