package io.refloat.coordinator.backup;

import io.grpc.Status;
import io.refloat.backup.BackupException;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupsGrpc;
import io.refloat.protocol.backup.CopyFilesReply;
import io.refloat.protocol.backup.CopyFilesRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares out the copying of some files: each server has one batch at a time, and a batch whose
 * server fails or dies goes to another. For one thread.
 */
final class CopyDispatcher {
  private static final Logger log = LoggerFactory.getLogger(CopyDispatcher.class);

  /** After a failure. */
  static final Duration REST = Duration.ofSeconds(2);

  private static final int BATCH_FILES = 256;
  private static final int BATCH_SECONDS = 5;

  /** Sharing a file by its digest takes about as long as copying so much. */
  private static final long PROOF_BYTES = 1 << 20;

  /** Waiting for the pace must not keep the running batches from being asked for again. */
  private static final Duration LONGEST_ROUND = Duration.ofSeconds(1);

  private final Network network;
  private final Environment environment;
  private final RequestPace pace;
  private final CopyFilesRequest template;
  private final Deque<BackupFile> waiting = new ArrayDeque<>();
  private final Map<Address, Batch> running = new LinkedHashMap<>();
  private final Map<Address, Deadline> resting = new HashMap<>();
  private final Map<Address, Integer> failures = new HashMap<>();
  private final Map<String, BackupFile> copied = new HashMap<>();
  private long bytesLeft;

  /** Each success renews it. */
  private RetryAllowance retries;

  private record Batch(
      List<BackupFile> files, Deadline due, CompletableFuture<CopyFilesReply> reply) {
    boolean isUnanswered() {
      return reply.state() == Future.State.FAILED
          && Status.fromThrowable(reply.exceptionNow()).getCode() == Status.Code.DEADLINE_EXCEEDED
          && !due.hasPassed();
    }
  }

  CopyDispatcher(
      Network network,
      Environment environment,
      RequestPace pace,
      CopyFilesRequest template,
      List<BackupFile> files) {
    this.pace = pace;
    this.network = network;
    this.environment = environment;
    this.template = template;
    retries = new RetryAllowance(environment);
    // The largest go first, so that the servers finish together.
    files.stream()
        .sorted(Comparator.comparingLong(BackupFile::getBytes).reversed())
        .forEach(waiting::add);
    bytesLeft = bytesOf(files);
  }

  static long bytesOf(List<BackupFile> files) {
    return files.stream().mapToLong(BackupFile::getBytes).sum();
  }

  boolean isDone() {
    return waiting.isEmpty() && running.isEmpty();
  }

  long bytesLeft() {
    return bytesLeft;
  }

  /** By path, as the servers described them. */
  Map<String, BackupFile> copied() {
    return copied;
  }

  /** Takes in the answers that have come, and gives work to the idle among the live servers. */
  void advance(Set<Address> servers) {
    running.entrySet().removeIf(it -> hasEnded(it.getKey(), it.getValue(), servers));
    running.replaceAll((server, it) -> it.isUnanswered() ? ask(server, it.files(), it.due()) : it);
    resting.values().removeIf(Deadline::hasPassed);
    var failedLeast = Comparator.comparingInt((Address it) -> failures.getOrDefault(it, 0));
    var round = Deadline.after(environment, LONGEST_ROUND);
    for (Address server : servers.stream().sorted(failedLeast).toList()) {
      if (round.hasPassed()) {
        return;
      }
      if (!waiting.isEmpty() && !running.containsKey(server) && !resting.containsKey(server)) {
        running.put(server, start(server, bytesLeft / servers.size()));
      }
    }
  }

  private Batch start(Address server, long fairShare) {
    long wanted = Math.min(template.getBytesPerSecond() * BATCH_SECONDS, fairShare);
    var files = new ArrayList<BackupFile>();
    long bytes = 0;
    long toMove = 0;
    do {
      files.add(waiting.remove());
      bytes += files.getLast().getBytes();
      toMove += files.getLast().getDigest().isEmpty() ? files.getLast().getBytes() : PROOF_BYTES;
    } while (!waiting.isEmpty()
        && toMove < wanted
        && bytes < fairShare
        && files.size() < BATCH_FILES);

    pace.admit(files);
    Duration timeout =
        RetryAllowance.WHOLE.dividedBy(2).plusSeconds(2 * bytes / template.getBytesPerSecond());
    return ask(server, files, Deadline.after(environment, timeout));
  }

  private Batch ask(Address server, List<BackupFile> files, Deadline due) {
    var request = template.toBuilder().addAllFiles(files).build();

    return new Batch(
        files,
        due,
        network.call(server, BackupsGrpc.getCopyFilesMethod(), request, Limits.CALL_TIMEOUT));
  }

  private boolean hasEnded(Address server, Batch batch, Set<Address> live) {
    switch (batch.reply().state()) {
      case SUCCESS -> {
        batch.reply().resultNow().getFilesList().forEach(it -> copied.put(it.getPath(), it));
        bytesLeft -= bytesOf(batch.files());
        retries = new RetryAllowance(environment);
        return true;
      }
      case FAILED -> {
        if (batch.isUnanswered() && live.contains(server)) {
          return false;
        }
        failed(server, Status.fromThrowable(batch.reply().exceptionNow()));
      }
      case RUNNING, CANCELLED -> {
        if (live.contains(server)) {
          return false;
        }
      }
    }
    waiting.addAll(batch.files());
    return true;
  }

  private void failed(Address server, Status status) {
    String why = "the server at " + server + " cannot copy: " + status.getDescription();
    if (status.getCode() == Status.Code.FAILED_PRECONDITION
        || retries.isSpentByFailure(status.getCode() == Status.Code.DEADLINE_EXCEEDED)) {
      throw new BackupException(why);
    }
    failures.merge(server, 1, Integer::sum);
    resting.put(server, Deadline.after(environment, REST));
    log.warn("Trying again, as {}", why);
  }
}
