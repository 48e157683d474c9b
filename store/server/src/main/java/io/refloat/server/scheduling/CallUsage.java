package io.refloat.server.scheduling;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Counts one call's answers to their flows, and a few of its items to their rows. Thread-safe. */
final class CallUsage {
  private final Admission admission;
  private final Admission.Items items;
  private final HeavyRows rows;

  /** Null for most calls. Changed only under the lock. */
  private volatile @Nullable List<HeavyRows.Sample> drawn;

  CallUsage(Admission admission, Admission.Items items, HeavyRows rows) {
    this.admission = admission;
    this.items = items;
    this.rows = rows;
  }

  void sample(int index, long cost, long cells) {
    long withBytes = cost + Cost.ofBytes(items.bytesWritten(index));
    long times = rows.draw(admission.arrivedNanos() + index, withBytes);
    if (times > 0 && items.rowOf(index) != null) {
      keep(new HeavyRows.Sample(index, times, withBytes, cells));
    }
  }

  /** The items of one flow that are answered together all count with their mean latency. */
  void answered(
      List<Integer> indexes,
      IntFunction<@Nullable Refusal> refusalAt,
      boolean wereHeld,
      long nowNanos) {
    long here = nowNanos - admission.arrivedNanos();
    for (int at = 0; at < indexes.size(); ) {
      Flow flow = admission.flowOf(indexes.get(at));
      int first = at;
      int served = 0;
      long bytes = 0;
      long waitedBefore = 0;
      for (; at < indexes.size() && admission.flowOf(indexes.get(at)).equals(flow); at++) {
        Refusal refusal = refusalAt.apply(at);
        if (refusal != null) {
          flow.noteRefusal(refusal);
        } else {
          int index = indexes.get(at);
          served++;
          bytes += items.bytesWritten(index);
          waitedBefore += Math.max(admission.waitedBeforeNanos(index), 0);
        }
      }
      // To have waited for a shard to open says nothing of any caller.
      long latency = wereHeld || served == 0 ? -1 : here + waitedBefore / served;
      flow.noteAnswers(served, at - first - served, bytes, latency);
    }
    if (drawn != null) {
      countDrawn(indexes, refusalAt, wereHeld ? 0 : here);
    }
  }

  void refusedAll() {
    int count = items.count();
    for (int index = 0; index < count; ) {
      Flow flow = admission.flowOf(index);
      int first = index;
      while (index < count && admission.flowOf(index).equals(flow)) {
        flow.noteRefusal(requireNonNull(admission.refusalAtTheDoor(index++)));
      }
      flow.noteAnswers(0, index - first, 0, -1);
    }
  }

  private synchronized void keep(HeavyRows.Sample sample) {
    List<HeavyRows.Sample> kept = drawn;
    if (kept == null) {
      kept = new ArrayList<>(2);
      drawn = kept;
    }
    // A large batch is drawn at the stride from before it, which may be an idle server's.
    if (kept.size() < HeavyRows.MOST_KEPT) {
      kept.add(sample);
    }
  }

  private synchronized void countDrawn(
      List<Integer> indexes, IntFunction<@Nullable Refusal> refusalAt, long here) {
    List<HeavyRows.Sample> kept = drawn;
    if (kept == null) {
      return;
    }
    var later = new ArrayList<HeavyRows.Sample>();
    for (HeavyRows.Sample sample : kept) {
      int index = sample.index();
      int at = Collections.binarySearch(indexes, index); // items begin in their order
      ByteString row = items.rowOf(index);
      if (at < 0 || row == null) {
        later.add(sample);
      } else {
        long latency =
            refusalAt.apply(at) == null
                ? here + Math.max(admission.waitedBeforeNanos(index), 0)
                : -1;
        rows.add(admission.flowOf(index), row, sample, items.bytesWritten(index), latency);
      }
    }
    drawn = later.isEmpty() ? null : later;
  }
}
