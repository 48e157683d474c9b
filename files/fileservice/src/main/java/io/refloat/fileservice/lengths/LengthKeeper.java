package io.refloat.fileservice.lengths;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Signal;
import io.refloat.fileservice.folder.FileIo;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.EnteredReply;
import io.refloat.protocol.files.EnteredRequest;
import io.refloat.protocol.files.KeepReply;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.LengthsGrpc;
import io.refloat.protocol.files.RecallRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps unrecorded lengths on this node's disk, its own and other nodes'. Thread-safe. */
public final class LengthKeeper implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(LengthKeeper.class);

  private final UnrecordedLengths lengths;
  private final LengthFiles files;
  private final Signal wanted;
  private final AtomicReference<CompletableFuture<KeepReply>> nextSave =
      new AtomicReference<>(new CompletableFuture<>());
  private final Metrics.Counter saves;
  private final Thread saving;

  /** Adds to {@code lengths} what an earlier process had saved in {@code folder}. */
  public LengthKeeper(Environment environment, UnrecordedLengths lengths, FileIo io, Path folder) {
    this.lengths = lengths;
    this.files = new LengthFiles(io, folder);
    this.wanted = new Signal(environment);
    this.saves =
        environment
            .metrics()
            .counter(
                "refloat_unrecorded_lengths_saved_total",
                "Times that this node saved logs' lengths because the catalog was late to record them.");
    files.readInto(lengths);
    this.saving = environment.startDedicated("save-lengths", this::saveWhenWanted);
  }

  public void addTo(Routes routes) {
    routes.add(LengthsGrpc.getKeepMethod(), this::keep);
    routes.add(LengthsGrpc.getRecallMethod(), this::recall);
  }

  @Override
  public void close() {
    saving.interrupt();
  }

  /** Completes once all that is known now is durable. Callers share one write. */
  CompletableFuture<KeepReply> save() {
    CompletableFuture<KeepReply> saved = Objects.requireNonNull(nextSave.get());
    wanted.raise();
    // A disk that hangs must not gather callers without end.
    return saved.getNumberOfDependents() < UnrecordedLengths.MOST_IN_A_LIST
        ? saved.copy()
        : CompletableFuture.failedFuture(unavailable("the disk is slow"));
  }

  /** Answers {@code Copies/Entered}. */
  public CompletableFuture<EnteredReply> entered(EnteredRequest request) {
    SegmentId spare = SegmentId.of(request.getSegment());
    var reply =
        EnteredReply.newBuilder().setEntered(request.getNote() || lengths.contains(spare)).build();
    return request.getNote()
        ? keep(LengthList.newBuilder().addSegments(spare.withLength(0)).build())
            .thenApply(_ -> reply)
        : CompletableFuture.completedFuture(reply);
  }

  private CompletableFuture<KeepReply> keep(LengthList list) {
    if (!lengths.hasRoomFor(list)) {
      throw unavailable("too many lengths are kept here");
    }
    lengths.putAll(list);
    return save();
  }

  private CompletableFuture<LengthList> recall(RecallRequest request) {
    lengths.markRecorded(request.getRecordedList());
    return CompletableFuture.completedFuture(lengths.toList());
  }

  private void saveWhenWanted() {
    try {
      for (boolean named = false; ; ) {
        wanted.await();
        CompletableFuture<KeepReply> saved = nextSave.getAndSet(new CompletableFuture<>());
        try {
          files.write(lengths.toList());
          if (!named) {
            files.syncNames();
            named = true;
          }
          saves.increment();
          saved.complete(KeepReply.getDefaultInstance());
        } catch (IOException e) {
          log.debug("Cannot save the acknowledged lengths: {}", e.toString());
          saved.completeExceptionally(unavailable("cannot save the lengths: " + e));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static RuntimeException unavailable(String why) {
    return Status.UNAVAILABLE.withDescription(why).asRuntimeException();
  }
}
