package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks for damage: slowly in every copy, round and round, and at once where a read has failed. */
final class Scrubber implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Scrubber.class);

  private static final Duration REST_BETWEEN_BUCKETS = Duration.ofMillis(200);

  /** What opening a file counts for, so that many small copies are throttled too. */
  private static final int SEEK_BYTES = 16 << 10;

  private static final int MAX_SUSPECTS = 1024;

  private final Environment environment;
  private final CopyStore store;
  private final IntConsumer pace;
  private final ObjLongConsumer<SegmentId> report;
  private final Set<SegmentId> suspects = ConcurrentHashMap.newKeySet();
  private final DiskThreads examiners;
  private final Thread rounds;

  /** Tells {@code report} of each copy that may need repair, and how many bytes it can serve. */
  Scrubber(
      Environment environment,
      CopyStore store,
      long bytesPerSecond,
      ObjLongConsumer<SegmentId> report) {
    this.environment = environment;
    this.store = store;
    var throttle = new Throttle(environment, Duration.ZERO);
    this.pace = bytes -> throttle.pay(Throttle.nanosFor(bytes, bytesPerSecond));
    this.examiners = new DiskThreads(environment, "examine", 2);
    this.report = report;
    this.rounds = environment.startDedicated("scrubber", this::makeRounds);
  }

  /**
   * A read failed. The request may have been at fault, so the copy is verified before it is blamed.
   */
  void suspect(SegmentId segment) {
    if (suspects.size() < MAX_SUSPECTS && suspects.add(segment)) {
      examiners
          .answer(() -> store.verify(segment, bytes -> {}))
          .thenAccept(valid -> report.accept(segment, valid))
          .whenComplete((done, failure) -> suspects.remove(segment));
    }
  }

  @Override
  public void close() {
    rounds.interrupt();
    examiners.close();
  }

  private void makeRounds() {
    // From a random place, so that a node that restarts often still gets to every copy.
    int bucket = environment.random().nextInt(CopyFolder.BUCKETS);
    try {
      while (!Thread.currentThread().isInterrupted()) {
        environment.sleep(environment.stretched(REST_BETWEEN_BUCKETS));
        bucket = (bucket + 1) % CopyFolder.BUCKETS;
        scrubBucket(bucket);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void scrubBucket(int bucket) {
    try {
      for (SegmentId segment : store.lengths(bucket).keySet()) {
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
        pace.accept(SEEK_BYTES);
        long valid = store.verify(segment, pace);
        if (store.isDamaged(segment)) {
          report.accept(segment, valid);
        }
      }
    } catch (IOException e) {
      log.warn("Cannot scrub bucket {}: {}", bucket, e.toString());
    }
  }
}
