package io.refloat.shard;

import io.refloat.environment.clock.ClockLimits;
import io.refloat.shard.model.Change;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Picks the timestamp of a change, so that it is above every one picked for its row before. One
 * floor for the whole shard ensures that with no read. But wrong clocks can leave that floor hours
 * ahead of the time, and for as long as it is, each row is read for a floor of its own. See
 * journal/bugs/timestamps-without-right-clocks.md. Used only under the shard's lock.
 */
final class TimestampPicker {

  /** So that a wide row that is busy is not read for each of its puts. */
  private static final int ROWS_REMEMBERED = 16;

  private final WriteHistory history;

  /** The last timestamps of some rows, while the floor is ahead. The least recent comes first. */
  private final SequencedMap<ByteBuffer, Long> lastOfRow = new LinkedHashMap<>();

  /** The timestamps between the clock and the shard's floor, both included. */
  record Lead(long fromMicros, long throughMicros) {}

  TimestampPicker(WriteHistory history) {
    this.history = history;
  }

  /** Where the change's row must be searched for its highest timestamp, or null if nowhere. */
  @Nullable Lead leadToSearch(Change change, long nowMicros) {
    return isFloorAheadOf(nowMicros)
            && change.needsPickedTimestamp()
            && !lastOfRow.containsKey(ByteBuffer.wrap(change.row()))
        ? new Lead(nowMicros, history.pickedTimestamp())
        : null;
  }

  /**
   * Returns the timestamp for a change that is about to be logged.
   *
   * @param rowFloor as {@link ReadSet#rowFloor}
   */
  long pick(Change change, long nowMicros, long rowFloor) {
    long floor = history.pickedTimestamp();
    if (!isFloorAheadOf(nowMicros)) {
      lastOfRow.clear();
    } else if (change.needsPickedTimestamp()) {
      ByteBuffer row = ByteBuffer.wrap(change.row());
      floor = Math.min(floor, Objects.requireNonNullElse(lastOfRow.remove(row), rowFloor));
      lastOfRow.put(row, Math.max(nowMicros, floor + 1));
      if (lastOfRow.size() > ROWS_REMEMBERED) {
        lastOfRow.pollFirstEntry();
      }
    }
    return Math.max(nowMicros, floor + 1);
  }

  private boolean isFloorAheadOf(long nowMicros) {
    return history.pickedTimestamp() - nowMicros > ClockLimits.MOST_SKEW_MICROS;
  }
}
