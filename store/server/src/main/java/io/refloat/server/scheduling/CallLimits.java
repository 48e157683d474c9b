package io.refloat.server.scheduling;

import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.tenants.LimitedCaller;
import io.refloat.server.tenants.RateBucket;
import io.refloat.server.tenants.TenantLimits;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What its caller's limits make of one call: which items they turn away, and what the rest cost.
 */
final class CallLimits {
  private final Admission.Call call;
  private final boolean isWrite;
  private final boolean isLow;
  private final @Nullable RateBucket bucket;
  private final boolean isThrottled;
  private final AtomicLong unchargedCells = new AtomicLong();

  /** Those after so many get the refusal. */
  private final int admitted;

  private final @Nullable Refusal refusal;

  /** Null if the caller has no limit, as is usual. */
  static @Nullable CallLimits of(Admission.Call call, TenantLimits limits, long nowNanos) {
    LimitedCaller caller = limits.of(call.caller().name());
    return caller == null ? null : new CallLimits(call, caller, nowNanos);
  }

  private CallLimits(Admission.Call call, LimitedCaller caller, long nowNanos) {
    this.call = call;
    isWrite = call.kind() == WorkKind.WRITE;
    isLow = caller.limit().getLowPriority();
    bucket = caller.bucketFor(isWrite);
    int count = call.items().count();
    Refusal pause = caller.pauseOf(isWrite);
    if (pause != null || bucket == null) {
      admitted = pause == null ? count : 0;
      refusal = pause;
    } else {
      admitted =
          isWrite
              ? bucket.admit(count, call.items()::bytesWritten, nowNanos)
              : bucket.admit(count, nowNanos);
      refusal =
          admitted == count
              ? null
              : caller.overItsRate(isWrite, bucket.millisToWait(count - admitted, nowNanos));
    }
    isThrottled = bucket != null && bucket.isThrottling(nowNanos);
  }

  /**
   * With the priority that an operator has set. What a caller offers beyond its limit, and waits
   * for that, is no sign that the server is overloaded, so it is left out.
   */
  Admission.Call asAdmitted() {
    boolean isHeld = isThrottled || refusal != null;
    return !isLow && !isHeld
        ? call
        : new Admission.Call(
            isLow ? new Caller(call.caller().name(), Caller.Priority.LOW) : call.caller(),
            call.kind(),
            isHeld ? call.origin().toBuilder().clearWaited().clearOffered().build() : call.origin(),
            call.items(),
            call.wireBytes(),
            call.heapBytes());
  }

  void forEachRefusal(ObjIntConsumer<Refusal> action) {
    for (int index = admitted; refusal != null && index < call.items().count(); index++) {
      action.accept(refusal, index);
    }
  }

  /** Keeps a throttled client's backlog in that client, and off the network. */
  int creditWithin(int credit) {
    if (!isThrottled || bucket == null) {
      return credit;
    }
    double bytesEach = Limits.ITEM_OVERHEAD_BYTES + (isWrite ? bucket.usualCost() : 0);
    return (int) Math.clamp(bucket.itemsInATurn() * bytesEach, 1, Math.max(credit, 1));
  }

  void examined(long cells) {
    if (bucket != null && !isWrite) {
      unchargedCells.addAndGet(cells);
    }
  }

  /** Charges reads, and takes back the charge for changes that were refused after all. */
  void answered(List<Integer> indexes, IntPredicate isServed, long nowNanos) {
    if (bucket == null) {
      return;
    }
    int served = 0;
    long refund = 0;
    for (int at = 0; at < indexes.size(); at++) {
      if (isServed.test(at)) {
        served++;
      } else {
        refund += costOf(indexes.get(at));
      }
    }
    long cells = isWrite ? 0 : unchargedCells.getAndSet(0);
    if (refund > 0) {
      bucket.refund(refund);
    } else if (!isWrite && (served > 0 || cells > 0)) {
      bucket.charge(cells, Math.max(served, 1), nowNanos);
    }
  }

  /** The same for a call that the door has turned away whole. */
  void refusedAll() {
    long refund = 0;
    for (int index = 0; index < admitted; index++) {
      refund += costOf(index);
    }
    if (bucket != null && refund > 0) {
      bucket.refund(refund);
    }
  }

  private long costOf(int index) {
    return index < admitted ? call.items().bytesWritten(index) : 0;
  }
}
