package io.refloat.drill.storage.workload;

import io.refloat.storage.FencedLog;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What the writer, readers and sealers of one log were told. Each method records one answer, and
 * throws {@link BrokenPromise} if the answers so far cannot all be true, in whatever order they
 * arrive. Safe to use from any thread.
 */
final class LogHistory {
  private final StoragePath path;
  private long sent;
  private long acknowledged;
  private boolean writerFailed;
  private long trimAsked;
  private long read;
  private final List<Long> endsRead = new ArrayList<>();
  private OptionalLong fenceBeganNanos = OptionalLong.empty();
  private long sentBeforeFence = Long.MAX_VALUE;
  private @Nullable FencedLog fenced;

  LogHistory(StoragePath path) {
    this.path = path;
  }

  StoragePath path() {
    return path;
  }

  /** The writer is about to append. Returns the number that the entry must get. */
  synchronized long sending() {
    return sent++;
  }

  /** The outcomes of appends are recorded in the order of the appends. */
  synchronized void acknowledged(long number) {
    BrokenPromise.unless(!writerFailed, "entry %d was acknowledged after an append failed", number);
    BrokenPromise.unless(number == acknowledged, "append %d was numbered %d", acknowledged, number);
    acknowledged++;
    check();
  }

  synchronized void appendFailed(StorageException failure) {
    writerFailed = true;
    BrokenPromise.unless(
        failure.reason() == Reason.UNAVAILABLE
            || (failure.reason() == Reason.FENCED && fenceBeganNanos.isPresent()),
        "an append failed with %s, though nothing called for that: %s",
        failure.reason(),
        failure.getMessage());
  }

  synchronized void trimming(long before) {
    trimAsked = Math.max(trimAsked, before);
  }

  /** A reader has been given the entries below {@code end}. */
  synchronized void readUpTo(long end) {
    read = Math.max(read, end);
    check();
  }

  /** A reader was told that the log ends at {@code end}. */
  synchronized void readEnd(long end) {
    BrokenPromise.unless(
        fenceBeganNanos.isPresent(), "a reader was told that it ends at %d, before any fence", end);
    if (!endsRead.contains(end)) {
      endsRead.add(end);
    }
    check();
  }

  /** Somebody is about to fence or delete the log. */
  synchronized void fencing(long nowNanos) {
    if (fenceBeganNanos.isEmpty()) {
      fenceBeganNanos = OptionalLong.of(nowNanos);
    }
  }

  /** A fence or a deletion has returned. */
  synchronized void cutOff() {
    sentBeforeFence = Math.min(sentBeforeFence, sent);
  }

  synchronized void fenced(FencedLog result) {
    cutOff();
    BrokenPromise.unless(
        fenced == null || fenced.equals(result),
        "one fence gave %s and another %s",
        fenced,
        result);
    fenced = result;
    long next = result.first();
    for (FencedLog.Span span : result.spans()) {
      BrokenPromise.unless(span.first() == next && span.end() > next, "bad spans in %s", result);
      next = span.end();
    }
    BrokenPromise.unless(next == result.end(), "the spans do not cover %s", result);
    check();
  }

  synchronized long acknowledgedCount() {
    return acknowledged;
  }

  synchronized long readCount() {
    return read;
  }

  synchronized OptionalLong fenceBeganNanos() {
    return fenceBeganNanos;
  }

  synchronized boolean isCutOff() {
    return sentBeforeFence != Long.MAX_VALUE;
  }

  private void check() {
    BrokenPromise.unless(
        acknowledged <= sentBeforeFence,
        "entry %d was sent after the fence, and acknowledged",
        sentBeforeFence);
    BrokenPromise.unless(read <= sent, "%d entries were read, but only %d sent", read, sent);
    if (fenced == null) {
      return;
    }
    long end = fenced.end();
    BrokenPromise.unless(
        acknowledged <= end, "%d entries were acknowledged, but it ends at %d", acknowledged, end);
    BrokenPromise.unless(
        end <= sentBeforeFence, "it ends at %d, but only %d had been sent", end, sentBeforeFence);
    BrokenPromise.unless(
        fenced.first() <= trimAsked, "it starts at %d, trimmed to %d", fenced.first(), trimAsked);
    BrokenPromise.unless(read <= end, "%d entries were read, but it ends at %d", read, end);
    BrokenPromise.unless(
        endsRead.stream().allMatch(seen -> seen == end),
        "readers were told that it ends at %s, and a sealer at %d",
        endsRead,
        end);
  }
}
