package io.refloat.server.serving;

import com.google.protobuf.Message;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Bounds the memory of reads, whose size is not known beforehand. A read that may fill a reply
 * needs one of a few turns. Spent waiting for storage, those would let a server answer only a few
 * reads for each round trip. So a read is first tried as a small one, many of them side by side,
 * and takes a turn only if it proves large.
 */
final class ReadScheduler {
  private static final int SMALL_REPLY_BYTES = 8 << 10;

  private final Environment environment;
  private final SideBySide smallReads;
  private final Admission smallResults;

  // Gets have their own, or each batch of them would stand behind every waiting scan.
  private final Semaphore getTurns;
  private final Semaphore scanTurns;

  ReadScheduler(Environment environment, int turns, SideBySide smallReads) {
    this.environment = environment;
    this.smallReads = smallReads;
    smallResults = new Admission((long) turns * Reads.REPLY_BYTES);
    getTurns = new Semaphore(turns, true);
    scanTurns = new Semaphore(turns, true);
  }

  ReadReply read(Reads reads, ReadRequest request) {
    try (var gets = new GetBatch(reads, request, smallResults)) {
      gets.readSmallOnes(smallReads, TimeLimit.fromNow(environment));
      Supplier<Reads.Unconfirmed<ReadReply>> rest =
          () -> gets.finish(TimeLimit.fromNow(environment));
      Function<Reads.Unconfirmed<ReadReply>, ReadReply> confirm =
          reply -> reply.confirmOr(refusal -> Reads.refuse(request, refusal));
      return gets.isAnswered()
          ? confirm.apply(gets.reply())
          : inTurn(getTurns, rest, confirm).orElseGet(() -> confirm.apply(gets.reply()));
    }
  }

  /** A long scan is better off with a turn, in which it reads ahead. */
  ScanReply scan(Reads reads, ScanRequest request) {
    Function<Reads.Unconfirmed<ScanReply>, ScanReply> confirm =
        reply -> reply.confirmOr(Reads::refuse);
    if (scanTurns.availablePermits() == 0) {
      var small = new AtomicReference<Reads.Unconfirmed<ScanReply>>();
      Runnable attempt = () -> reads.scanIfSmall(request).ifPresent(small::set);
      smallReads.run(List.of(attempt), TimeLimit.fromNow(environment));
      Reads.Unconfirmed<ScanReply> page = small.get();
      if (page != null && smallResults.tryEnter(page.bytes())) {
        try {
          return confirm.apply(page);
        } finally {
          smallResults.leave(page.bytes());
        }
      }
    }
    return inTurn(scanTurns, () -> reads.scan(request), confirm)
        .orElseGet(() -> Reads.refuse(Refusals.WAITED_TOO_LONG));
  }

  /**
   * Empty if the read has waited too long for its turn. Were it served, the queue could grow until
   * every caller had given up and asked again before its turn came, and never shrink.
   *
   * <p>A small reply gives its turn back before it waits for the lease. When appends are slower
   * than the lease every read must wait for one, and this way they all share it.
   */
  private <R extends Message> Optional<R> inTurn(
      Semaphore turns,
      Supplier<Reads.Unconfirmed<R>> read,
      Function<Reads.Unconfirmed<R>, R> confirm) {
    var wait = TimeLimit.fromNow(environment);
    Reads.Unconfirmed<R> reply;
    turns.acquireUninterruptibly();
    try {
      if (wait.hasPassed()) {
        return Optional.empty();
      }
      reply = read.get();
      if (reply.bytes() > SMALL_REPLY_BYTES) {
        return Optional.of(confirm.apply(reply));
      }
    } finally {
      turns.release();
    }
    return Optional.of(confirm.apply(reply));
  }
}
