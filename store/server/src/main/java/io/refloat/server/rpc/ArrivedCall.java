package io.refloat.server.rpc;

import com.google.protobuf.Message;
import io.refloat.protocol.Callers;
import io.refloat.protocol.TrackedReply;
import org.jspecify.annotations.Nullable;

/**
 * A client's call, with all that only the thread which was handed it could tell.
 *
 * @param tickets null if the caller wants one whole reply
 * @param isHeld whether it is to wait for its first shard to open
 */
record ArrivedCall<Q extends Message, A, R>(
    Q request,
    RowOperations<A, R> operations,
    PendingCall.@Nullable Tickets<R> tickets,
    Callers.Peer peer,
    boolean isHeld,
    long arrivedNanos,
    TrackedReply<R> reply) {
  /** A request is held as it was parsed, as a shard takes it, as an edit and in the log's entry. */
  private static final int HEAP_PER_WIRE_BYTE = 4;

  /** The objects around a call or an item, with a parked thread's if it has one. */
  private static final int HEAP_PER_ITEM = 1 << 10;

  private static final int HEAP_PER_PART = 256;

  /** A field that this build does not know is kept as several objects, however short it is. */
  private static final int HEAP_PER_UNKNOWN_BYTE = 64;

  private static final int MOST_UNCOUNTED_WIRE_BYTES = 1 << 10;

  /** Whether it is small and quick enough to be kept for a moment before it is admitted. */
  boolean mayWaitUncounted() {
    return !isHeld
        && operations.isSmall()
        && request.getSerializedSize() <= MOST_UNCOUNTED_WIRE_BYTES;
  }

  /** What it takes until it is answered. */
  long heapBytes() {
    return (long) HEAP_PER_WIRE_BYTE * request.getSerializedSize()
        + (long) HEAP_PER_UNKNOWN_BYTE * UnknownBytes.in(request)
        + HEAP_PER_ITEM * (operations.count() + 1L)
        + HEAP_PER_PART * operations.parts();
  }
}
