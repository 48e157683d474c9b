package io.refloat.shard;

import io.refloat.environment.clock.ClockLimits;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LoadTimestamp;
import io.refloat.shard.model.Schema;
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

  private static final long LEAD_OF_A_BUSY_ROW_MICROS = 1_000_000;

  /** A little over a millisecond, so that the time catches up with a shard that is always busy. */
  private static final long SHARED_FOR_MICROS = 1_100;

  private final WriteHistory history;

  /** The last timestamps of some rows, while the floor is ahead. The least recent comes first. */
  private final SequencedMap<ByteBuffer, Picked> lastOfRow = new LinkedHashMap<>();

  private Picked highest = Picked.earlier(-1);

  /** A timestamp, and the time at which its millisecond was first given out. */
  private record Picked(long micros, long sinceMicros) {
    static Picked earlier(long micros) {
      return new Picked(micros, -SHARED_FOR_MICROS);
    }

    /**
     * Where timestamps are rounded, only changes that are close in time may share a millisecond.
     */
    Picked next(Schema schema, long nowMicros) {
      long next = Math.max(nowMicros, micros + 1);
      if (schema.roundedDown(next) > micros) {
        return new Picked(next, nowMicros);
      }
      return Math.abs(nowMicros - sinceMicros) < SHARED_FOR_MICROS
          ? new Picked(next, sinceMicros)
          : new Picked(schema.nextAbove(micros), nowMicros);
    }
  }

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
  long pick(Change change, Schema schema, long nowMicros, long rowFloor) {
    long floor = history.pickedTimestamp();
    if (schema.roundedDown(floor) != schema.roundedDown(highest.micros())) {
      highest = Picked.earlier(floor);
    }
    var last = new Picked(floor, highest.sinceMicros());
    boolean byRow = isFloorAheadOf(nowMicros);
    if (!byRow) {
      lastOfRow.clear();
    }
    Picked next;
    if (byRow && change.needsPickedTimestamp()) {
      ByteBuffer row = ByteBuffer.wrap(change.row());
      Picked found =
          rowFloor >= schema.roundedDown(floor)
              ? last
              : Picked.earlier(highestTaken(rowFloor, schema, nowMicros));
      next = Objects.requireNonNullElse(lastOfRow.remove(row), found).next(schema, nowMicros);
      lastOfRow.put(row, next);
      if (lastOfRow.size() > ROWS_REMEMBERED) {
        lastOfRow.pollFirstEntry();
      }
    } else {
      next = last.next(schema, nowMicros);
    }
    highest = next.micros() > floor ? next : highest;
    return next.micros();
  }

  LoadTimestamp pickForLoad(KeyRange rows, Schema schema, long nowMicros) {
    long floor = history.pickedTimestamp();
    long micros =
        isFloorAheadOf(nowMicros) ? nowMicros : Math.max(nowMicros, schema.nextAbove(floor));
    // Or a put or a load that comes before this one is attached would get the same, and be
    // replaced.
    history.notePicked(micros);
    return new LoadTimestamp(rows, micros, floor);
  }

  /** For a load's cells in a row that is not below the load's own timestamp. */
  long pickForLoadedRow(byte[] row, Schema schema, long rowFloor) {
    long micros = schema.nextAbove(rowFloor);
    lastOfRow.computeIfPresent(
        ByteBuffer.wrap(row), (_, last) -> Picked.earlier(Math.max(last.micros(), micros)));
    history.notePicked(micros);
    return micros;
  }

  /**
   * The one just above a row is left to a load, of which this owner may know nothing. Not so in a
   * row that is merely busy, which would then outrun the clock at half the rate.
   */
  private static long highestTaken(long rowFloor, Schema schema, long nowMicros) {
    if (rowFloor < nowMicros) {
      return -1;
    }
    return rowFloor - nowMicros > LEAD_OF_A_BUSY_ROW_MICROS ? schema.nextAbove(rowFloor) : rowFloor;
  }

  private boolean isFloorAheadOf(long nowMicros) {
    return history.pickedTimestamp() - nowMicros > ClockLimits.MOST_SKEW_MICROS;
  }
}
