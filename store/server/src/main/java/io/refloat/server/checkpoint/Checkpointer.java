package io.refloat.server.checkpoint;

import io.refloat.environment.Environment;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.server.checkpoint.CheckpointWriter.Written;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.hosting.HostingContext;
import io.refloat.server.wal.WalPosition;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits one incarnation's log ahead, a round at a time. A round counts only once the coordinator
 * has recorded it. One that fails is forgotten, and the sweep deletes whatever it wrote.
 */
public final class Checkpointer {
  private static final Logger log = LoggerFactory.getLogger(Checkpointer.class);

  /** New outlines alone bring a round after so many, since shards are opened by the hundred. */
  private static final int INTERVALS_FOR_OUTLINES = 5;

  private final long incarnation;
  private final HostedShards shards;
  private final HostingContext host;
  private final SharedStorage storage;
  private final Environment environment;
  private final ShardOutlines outlines;

  private final RecoveryWarmup warmup = new RecoveryWarmup();
  private Written recorded = Written.nothing();
  private long lastFile;
  private boolean failing;
  private volatile WalPosition tail = new WalPosition(0, 0);

  /** Where the unflushed edits began at the last round. */
  private long flushedOffset;

  /** How many commands to flush had been obeyed at the last round. */
  private long flushesObeyed;

  private volatile boolean underWay;

  public Checkpointer(
      long incarnation,
      CheckpointPolicy pace,
      HostedShards shards,
      HostingContext host,
      SharedStorage storage,
      long outlineBytes) {
    this.outlines = new ShardOutlines(shards, host.lifetime(), outlineBytes);
    this.incarnation = incarnation;
    this.shards = shards;
    this.host = host;
    this.storage = storage;
    this.environment = host.lifetime().environment();
    if (!pace.isOff()) {
      host.lifetime().startDedicated("split-ahead", () -> splitUntilOver(pace));
    }
  }

  /** Every edit before this is in a recorded run or flush, so no recovery reads the log there. */
  public WalPosition logNeededFrom() {
    WalPosition recordedTail = tail;
    WalPosition unflushed = shards.oldestNeededIn(host.log());
    return new WalPosition(
        Math.max(recordedTail.entry(), unflushed.entry()),
        Math.max(recordedTail.offset(), unflushed.offset()));
  }

  /** How much of the log would have to be split if the server died now. */
  public long unsplitBytes() {
    long from = logNeededFrom().offset();
    return host.log().end().offset() - from;
  }

  public boolean isUnderWay() {
    return underWay;
  }

  private void splitUntilOver(CheckpointPolicy pace) throws InterruptedException {
    for (long waited = 1; !host.lifetime().isOver(); waited++) {
      long before = host.log().end().offset();
      environment.sleep(pace.interval());
      if (shards.isInheriting() && CheckpointPolicy.mayYield(unsplitBytes(), waited)) {
        continue; // a round costs as much as to open all that it inherits
      }
      outlines.update(pace.interval().dividedBy(4));
      long end = host.log().end().offset();
      long flushed = shards.oldestNeededIn(host.log()).offset();
      // A round that adds next to nothing still lets go of the runs of all that has been flushed or
      // dropped. On full disks that is urgent, and no other round is worth having.
      boolean cheap = end - Math.max(flushed, tail.offset()) < StorageSpace.SMALL_FILE_BYTES;
      // Once all its runs are flushed, heirs should not depend on the last round's files either.
      boolean outlived = flushedOffset < tail.offset() && flushed >= tail.offset();
      // A flush is the operator's cure for a lost file, which may be the manifest's own.
      long obeyed = host.flushesObeyed().get();
      boolean renew = obeyed != flushesObeyed && recorded.place().file() > 0;
      boolean mayYield =
          host.log().isSlow() && CheckpointPolicy.mayYield(end - tail.offset(), waited);
      boolean due =
          storage.space().isFull()
              ? cheap
              : (!mayYield && pace.isDue(end - tail.offset(), end - before, waited))
                  || (cheap
                      && (outlived
                          || renew
                          || (!mayYield && outlines.hasNews() && waited >= INTERVALS_FOR_OUTLINES)
                          || (!mayYield && flushed - flushedOffset >= pace.bytes())));
      if (due && tryRound(renew)) {
        flushesObeyed = obeyed;
        flushedOffset = flushed;
        waited = 0;
      }
    }
  }

  private boolean tryRound(boolean renew) throws InterruptedException {
    underWay = true;
    try {
      Unreported round = write(renew);
      if (round != null) {
        report(round);
      }
      failing = false;
      return true;
    } catch (CancellationException _) {
      return false; // the shard that was dropped is about to leave the list, or all is over
    } catch (StorageException e) {
      if (!failing && !host.lifetime().isOver()) {
        log.warn("Could not split the log ahead, and will keep trying: {}", e.getMessage());
      }
      failing = true;
      return false;
    } finally {
      underWay = false;
    }
  }

  /** Null if nothing has changed since the last round, unless it is to {@code renew} that. */
  private @Nullable Unreported write(boolean renew) throws InterruptedException {
    CheckpointBarrier cut = CheckpointBarrier.of(shards::all, host.log());
    boolean hasRoom = !storage.space().isFull();
    SequencedMap<Epoch, byte[]> lists = hasRoom ? outlines.at(cut) : new LinkedHashMap<>();
    Written before = renew ? recorded.withoutOutlines() : recorded;
    var file = new CheckpointWriter(++lastFile, cut, before, lists, hasRoom);
    if (!renew && !file.hasNews() && cut.tail().offset() == tail.offset()) {
      return null;
    }
    var path = new StoragePath(StorageLayout.aheadFile(incarnation, lastFile));
    try (FileWriter writer = storage.createFile(path)) {
      return new Unreported(file.writeTo(writer), cut.tail(), cut.flushes());
    }
  }

  private void report(Unreported round) throws InterruptedException {
    for (CheckpointBarrier.Flush flush : round.flushes()) {
      flush.awaitRecorded(environment);
    }
    if (host.reports().record(reportOf(round.written(), round.tail()))) {
      recorded = round.written();
      tail = round.tail();
      if (!warmup.isDone()) {
        host.lifetime()
            .start("read-back", () -> warmup.sample(storage, incarnation, round.written()));
      }
    } else {
      host.lifetime().end("the coordinator has declared it dead");
    }
  }

  private RecordManifestRequest reportOf(Written written, WalPosition tail) {
    var report = RecordManifestRequest.newBuilder().setIncarnation(incarnation);
    written.place().encodeInto(report.getManifestBuilder().setTailEntry(tail.entry()));
    return report.addAllEarlierFiles(written.manifest().earlierFiles().keySet()).build();
  }

  /** It may wait long for a coordinator, and so must not keep flushed runs in memory. */
  private record Unreported(
      Written written, WalPosition tail, List<CheckpointBarrier.Flush> flushes) {}
}
