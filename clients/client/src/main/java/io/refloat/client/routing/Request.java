package io.refloat.client.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.refloat.environment.Callbacks;
import io.refloat.protocol.Limits;
import io.refloat.protocol.RemoteCaller;
import io.refloat.protocol.ScanKeys;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.ScanRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One write, get or page of a scan, from when it is admitted until its caller has been told its
 * end. What becomes of it is all in its {@link #state}. The other fields that change are its places
 * in other classes' lists.
 */
final class Request {
  private static final RequestState UNADMITTED = RequestState.first(0);

  final RequestKind kind;
  final String table;
  final @Nullable TablePin pin;
  final byte[] row;
  final Message body;
  final int bytes;
  final SendQueue.Key laneKey;

  /** A scan's caller takes it before the request is submitted: see {@link #forgetAnswer}. */
  volatile Promise<Message> result = new Promise<>();

  /** Changed only by a {@link Turn}, under this request's lock. */
  volatile RequestState state = UNADMITTED;

  // Set before any other thread sees it.
  long number;
  long admittedNanos;

  /** Its caller sends no more until it has the answer. */
  boolean awaited;

  /** Asked as each copy leaves. */
  RemoteCaller caller = RemoteCaller.PRESENT;

  private long scanBeganNanos;

  // Guarded by OutstandingRequests.
  @Nullable Request before;
  @Nullable Request after;
  boolean isListed;
  boolean isCounted;

  // Guarded by this.
  @Nullable ShardMap waitsForMap;
  boolean waitsAtRoute;

  /** For {@link OverloadGuess}: the shard of its latest attempt. */
  @Nullable ShardRoute triedOn;

  /** When its last copy with a bound on its time on the way was made. */
  volatile long copiedNanos;

  Request(RequestKind kind, String table, @Nullable TablePin pin, ByteString row, Message body) {
    this.pin = pin;
    this.kind = kind;
    this.table = table;
    this.row = row.toByteArray();
    this.body = body;
    this.bytes = body.getSerializedSize() + Limits.ITEM_OVERHEAD_BYTES;
    boolean readsRow = body instanceof Change change && readsRow(change);
    this.laneKey = new SendQueue.Key(kind, table, readsRow, bytes >= Limits.BULKY_REQUEST_BYTES);
  }

  static Request scan(String table, @Nullable TablePin pin, ScanRequest scan, long beganNanos) {
    var request = new Request(RequestKind.SCAN, table, pin, ScanKeys.firstOf(scan), scan);
    request.scanBeganNanos = beganNanos;
    return request;
  }

  static List<Request> writes(String table, @Nullable TablePin pin, List<Change> changes) {
    return changes.stream()
        .map(each -> new Request(RequestKind.WRITE, table, pin, each.getRow(), each))
        .toList();
  }

  static List<CompletableFuture<Outcome>> outcomesOf(List<Request> writes) {
    return writes.stream().map(Request::<Outcome>answer).toList();
  }

  /** {@code M} is what answers its kind. A future that did the cast would cost more. */
  @SuppressWarnings("unchecked")
  <M extends Message> CompletableFuture<M> answer() {
    return (CompletableFuture<M>) result;
  }

  /** Runs an action at an event. Once all requests have ended, the event no longer holds them. */
  static void unlessEnded(List<Request> requests, CompletableFuture<?> event, Runnable action) {
    var ended = requests.stream().map(each -> each.result).toArray(CompletableFuture<?>[]::new);
    Callbacks.whenDone(
        event.runAfterEither(CompletableFuture.allOf(ended), () -> {}),
        (either, failure) -> {
          if (failure == null
              && event.isDone()
              && !requests.stream().allMatch(each -> each.result.isDone())) {
            action.run();
          }
        });
  }

  private static boolean readsRow(Change change) {
    boolean reads = change.hasCondition();
    for (int i = 0; i < change.getMutationsCount(); i++) {
      Mutation mutation = change.getMutations(i);
      reads |= mutation.hasIncrement() || mutation.hasPutNewest() || mutation.hasReadTimestamp();
      reads |= mutation.hasAppend() || mutation.hasReadValue() || mutation.hasDeleteNewest();
      reads |= mutation.getDeleteTimes().getRange().getFirst() > 0;
      Put.TimestampUse use = mutation.getPut().getTimestampUse();
      reads |= use == Put.TimestampUse.IN_PLACE || use == Put.TimestampUse.IN_PLACE_OF_ANY;
    }
    return reads;
  }

  /**
   * For when a scan's caller has been told. An earlier attempt may still be out, and keep this
   * request for seconds, while nobody counts the memory of the rows in its answer any more.
   */
  synchronized void forgetAnswer() {
    RequestState.Ending ending = state.ending();
    if (ending != null && ending.answer() != null) {
      Message nothing = ending.answer().getDefaultInstanceForType();
      var told = new Promise<Message>();
      told.succeed(nothing);
      result = told;
      state = state.ended(new RequestState.Ending(nothing, null));
    }
  }

  boolean wasAdmitted() {
    return number != 0;
  }

  /** When its timeout began: at its admission, or for a scan with the read that it is part of. */
  long beganNanos() {
    return kind == RequestKind.SCAN ? scanBeganNanos : admittedNanos;
  }

  /** Why it has no answer yet. */
  String trouble() {
    String last = state.troubles().last();
    if (last != null) {
      return last;
    }
    return body instanceof ScanRequest scan && scan.hasAfter()
        ? "only a part of a large row has come"
        : "no server answered";
  }

  /** Called under its lock. */
  void stopWaitingForMap() {
    if (waitsForMap != null) {
      waitsForMap.unlist(this);
      waitsForMap = null;
    }
  }
}
