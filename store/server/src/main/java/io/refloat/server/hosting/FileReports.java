package io.refloat.server.hosting;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.MovedFile;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.server.lifecycle.Lifetime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator of new and replaced files, for as long as that takes. A call carries the
 * oldest unanswered change of each epoch, so changes are recorded in order and many shards share
 * one record. While no coordinator answers, this queue grows by some hundred bytes for each file,
 * until the disks are full.
 */
public final class FileReports {
  private static final Logger log = LoggerFactory.getLogger(FileReports.class);

  private static final int CHANGES_PER_CALL = 512;
  private static final int FULL_CALL_BYTES = 1 << 20;
  private static final Backoff BETWEEN_TRIES =
      new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));

  private final long incarnation;
  private final ActiveCoordinator coordinator;
  private final Duration callTimeout;
  private final Lifetime lifetime;
  private final Signal work;
  private final Map<Long, Queue<Report>> byEpoch = new LinkedHashMap<>(); // guarded by this

  public FileReports(
      long incarnation, ActiveCoordinator coordinator, Duration callTimeout, Lifetime lifetime) {
    this.callTimeout = callTimeout;
    this.incarnation = incarnation;
    this.coordinator = coordinator;
    this.lifetime = lifetime;
    this.work = new Signal(lifetime.environment());
    lifetime.start("file-reports", this::reportUntilOver);
  }

  /** Never blocks. {@code answer} hears true once it is recorded, or false if its epoch is over. */
  synchronized void report(FileChange change, Consumer<Boolean> answer) {
    byEpoch
        .computeIfAbsent(change.getEpoch(), _ -> new ArrayDeque<>())
        .add(new Report(change, answer));
    work.raise();
  }

  /** Blocks until a manifest is recorded; false if the incarnation has been declared dead. */
  public boolean record(RecordManifestRequest manifest) throws InterruptedException {
    return sendUntilAnswered(MembershipGrpc.getRecordManifestMethod(), manifest).getRecorded();
  }

  /** Never blocks, and tries only once: whatever has moved is reported in each round. */
  void reportMoves(List<MovedFile> moved) {
    var request = RecordFilesRequest.newBuilder().setIncarnation(incarnation).addAllMoved(moved);
    coordinator.call(MembershipGrpc.getRecordFilesMethod(), request.build(), callTimeout);
  }

  private void reportUntilOver() throws InterruptedException {
    while (!lifetime.isOver()) {
      List<Report> batch = takeOldestOfEachEpoch();
      if (batch.isEmpty()) {
        work.await();
        continue;
      }
      RecordFilesReply reply = send(batch);
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer().accept(reply.getRecorded(i));
      }
    }
  }

  private synchronized List<Report> takeOldestOfEachEpoch() {
    var batch = new ArrayList<Report>();
    long bytes = 0;
    for (Queue<Report> reports : byEpoch.values()) {
      if (batch.size() < CHANGES_PER_CALL && bytes < FULL_CALL_BYTES) {
        batch.add(reports.remove());
        bytes += batch.getLast().change().getSerializedSize();
      }
    }
    byEpoch.values().removeIf(Queue::isEmpty);
    return batch;
  }

  private RecordFilesReply send(List<Report> batch) throws InterruptedException {
    RecordFilesRequest request =
        RecordFilesRequest.newBuilder()
            .setIncarnation(incarnation)
            .addAllChanges(batch.stream().map(Report::change).toList())
            .build();
    return sendUntilAnswered(MembershipGrpc.getRecordFilesMethod(), request);
  }

  private <Q, R> R sendUntilAnswered(MethodDescriptor<Q, R> method, Q request)
      throws InterruptedException {
    Environment environment = lifetime.environment();
    for (int failures = 1; ; failures++) {
      try {
        return coordinator.call(method, request, callTimeout).get();
      } catch (ExecutionException e) {
        if (Status.fromThrowable(e).getCode() == Status.Code.INVALID_ARGUMENT) {
          // It would block every later report, and so in the end every write. The log has it all.
          throw new IllegalStateException("the coordinator will never record a report", e);
        }
        if (failures == 1) {
          log.warn("Could not report files, and will keep trying: {}", e.getMessage());
        }
        environment.sleep(BETWEEN_TRIES.after(failures, environment.random()));
      }
    }
  }

  private record Report(FileChange change, Consumer<Boolean> answer) {}
}
