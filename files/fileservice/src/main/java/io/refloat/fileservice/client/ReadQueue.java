package io.refloat.fileservice.client;

import io.grpc.Status;
import io.refloat.environment.SerialTask;
import io.refloat.fileservice.segment.WireBytes;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.ReadManyReply;
import io.refloat.protocol.files.ReadManyRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The reads from one file node. A small read costs far less than the call that carries it, and
 * shards that have just been opened make thousands at once. So all that have come by the time that
 * the connection's thread gets to them go in one call. They wait for an earlier call's answer only
 * if the node has many to answer. Those that a slow node hands back go first in the next.
 * Thread-safe.
 */
final class ReadQueue {

  private static final int CALLS_AT_ONCE = 8;
  private static final int READS_PER_CALL = 128;
  private static final int FULL_CALL_BYTES = 1 << 20;
  private static final int SMALL_BYTES = 128 << 10;

  private final Network network;
  private final Address node;
  private final Duration timeout;
  private final SerialTask sending;

  // Guarded by this.
  private final Deque<Read> waiting = new ArrayDeque<>();
  private int calls;

  private record Read(ReadRequest request, CompletableFuture<ReadReply> reply) {}

  ReadQueue(Network network, Address node, Duration timeout, Executor ofConnection) {
    sending = new SerialTask(ofConnection, this::sendWhileThereIsRoom);
    this.timeout = timeout;
    this.network = network;
    this.node = node;
  }

  /** Ends as a call of {@code Read} would. A read that is cancelled while it waits is not sent. */
  CompletableFuture<ReadReply> read(ReadRequest request) {
    if (bytesOf(request) > SMALL_BYTES) {
      return network.call(node, WireBytes.READ, request, timeout);
    }
    var read = new Read(request, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(read);
    }
    sending.schedule();
    return read.reply();
  }

  private static long bytesOf(ReadRequest request) {
    return request.getLimit() - request.getOffset();
  }

  private void sendWhileThereIsRoom() {
    for (List<Read> reads = beginCall(); !reads.isEmpty(); reads = beginCall()) {
      send(reads);
    }
  }

  private void send(List<Read> reads) {
    var request = ReadManyRequest.newBuilder();
    reads.forEach(read -> request.addReads(read.request()));
    network
        .call(node, WireBytes.READ_MANY, request.build(), timeout)
        .whenComplete((reply, failure) -> ended(reads, reply, failure));
  }

  private synchronized List<Read> beginCall() {
    var reads = new ArrayList<Read>();
    long bytes = 0;
    while (!waiting.isEmpty() && reads.size() < READS_PER_CALL && bytes < FULL_CALL_BYTES) {
      if (waiting.element().reply().isDone()) {
        waiting.remove();
      } else if (calls < CALLS_AT_ONCE) {
        reads.add(waiting.remove());
        bytes += bytesOf(reads.getLast().request());
      } else {
        break;
      }
    }
    calls += reads.isEmpty() ? 0 : 1;
    return reads;
  }

  private void ended(List<Read> reads, @Nullable ReadManyReply reply, @Nullable Throwable failure) {
    if (reply == null || reply.getResultsCount() != reads.size()) {
      fail(reads, failure != null ? failure : Status.INTERNAL.asRuntimeException());
      return;
    }
    synchronized (this) {
      calls--;
      for (int i = reads.size() - 1; i >= 0; i--) {
        if (isHandedBack(reply.getResults(i))) {
          waiting.addFirst(reads.get(i));
        }
      }
    }
    sendWhileThereIsRoom();
    for (int i = 0; i < reads.size(); i++) {
      answer(reads.get(i), reply.getResults(i));
    }
  }

  /** Those that wait would fare no better, and have other copies to turn to. */
  private void fail(List<Read> sent, Throwable failure) {
    var reads = new ArrayList<>(sent);
    synchronized (this) {
      calls--;
      reads.addAll(waiting);
      waiting.clear();
    }
    reads.forEach(read -> read.reply().completeExceptionally(failure));
  }

  private static boolean isHandedBack(ReadManyReply.Result result) {
    return result.getCode() == WireBytes.READ_NOT_BEGUN.value();
  }

  private static void answer(Read read, ReadManyReply.Result result) {
    if (result.hasReply()) {
      read.reply().complete(result.getReply());
    } else if (!isHandedBack(result)) {
      Status status = Status.fromCodeValue(result.getCode());
      read.reply()
          .completeExceptionally(
              status.withDescription(result.getDescription()).asRuntimeException());
    }
  }
}
