package io.refloat.coordinator.recovery;

import io.refloat.coordinator.state.Epoch;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.SplitPart;
import io.refloat.environment.Backoff;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.SplitLogReply;
import io.refloat.protocol.control.SplitLogRequest;
import io.refloat.protocol.control.UnflushedEpoch;
import io.refloat.storage.FencedLog.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One stretch of a dead server's log, to be split by whichever survivor finishes it first. */
final class SplitTask {
  private static final Backoff RETRY = new Backoff(Duration.ofMillis(10), Duration.ofSeconds(2));

  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(3);
  private static final long SLOWEST_BYTES_PER_SECOND = 2 << 20;

  /** A log that is being split, and what its tasks share. */
  static final class Job {
    final Incarnation dead;
    final List<UnflushedEpoch> epochs;
    final int tasks;
    int tasksLeft;
    long slowestTaskNanos;

    Job(Incarnation dead, List<UnflushedEpoch> epochs, int tasks) {
      this.dead = dead;
      this.epochs = epochs;
      this.tasks = tasks;
      this.tasksLeft = tasks;
    }
  }

  /** One try by one survivor, with an output of its own. */
  record Attempt(Incarnation splitter, String output, long startedNanos) {}

  final Job job;
  final Span span;
  final List<Attempt> running = new ArrayList<>();
  private final Set<Incarnation> failedOn = new HashSet<>();
  private int failures;
  private long failedNanos;

  SplitTask(Job job, Span span) {
    this.job = job;
    this.span = span;
  }

  void failed(Attempt attempt, long nowNanos) {
    failedOn.add(attempt.splitter());
    failures++;
    failedNanos = nowNanos;
  }

  /**
   * How long an attempt may take before another is started beside it. Once most of its fellows have
   * ended, they are the measure. Until then all may be slow for the same reason, and a second
   * attempt at each would only make that worse.
   */
  Duration patience() {
    boolean mostHaveEnded = 2 * job.tasksLeft <= job.tasks;
    long measured = Math.max(LEAST_PATIENCE.toNanos(), 2 * job.slowestTaskNanos);
    long allowance = mostHaveEnded ? 0 : span.bytes() / SLOWEST_BYTES_PER_SECOND;
    return Duration.ofNanos(measured).plusSeconds(allowance);
  }

  boolean isBackingOff(long nowNanos) {
    return failures > 0 && nowNanos - failedNanos < RETRY.after(failures).toNanos();
  }

  boolean hasFailedOn(Incarnation splitter) {
    return failedOn.contains(splitter);
  }

  boolean isRunningOn(Incarnation splitter) {
    return running.stream().anyMatch(attempt -> attempt.splitter().equals(splitter));
  }

  SplitLogRequest request(Addressee to, Attempt attempt) {
    return SplitLogRequest.newBuilder()
        .setTo(to)
        .setLog(StorageLayout.serverLog(job.dead.value()))
        .setFirstEntry(span.first())
        .setEndEntry(span.end())
        .addAllEpochs(job.epochs)
        .setOutput(attempt.output())
        .build();
  }

  /** The reply as a part of the log, unless it has a piece that was not asked for. */
  Optional<SplitPart> partOf(Attempt attempt, SplitLogReply reply) {
    var wanted = new HashSet<Long>();
    job.epochs.forEach(epoch -> wanted.add(epoch.getEpoch()));
    var pieces = new ArrayList<SplitPart.Piece>();
    for (var piece : reply.getPiecesList()) {
      if (!wanted.remove(piece.getEpoch())) {
        return Optional.empty();
      }
      pieces.add(
          new SplitPart.Piece(
              new Epoch(piece.getEpoch()), piece.getOffset(), piece.getBytes(), piece.getEdits()));
    }
    return Optional.of(
        new SplitPart(span.first(), span.end(), span.bytes(), attempt.output(), pieces));
  }
}
