package io.refloat.shard;

import io.refloat.environment.clock.ClockLimits;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LoadTimestamp;
import io.refloat.shard.model.Schema;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Picks the timestamp of a change, so that it is above every one picked for its row before. One
 * floor for the whole shard ensures that with no read. But wrong clocks can leave that floor hours
 * ahead of the time, and for as long as it is, each row is read for a floor of its own. See
 * journal/bugs/timestamps-without-right-clocks.md.
 *
 * <p>No read finds the cells of a bulk load that is still staged. So loads take their timestamps
 * from a set that such changes leave alone. Used only under the shard's lock.
 */
final class TimestampPicker {

  /** So that a wide row that is busy is not read for each of its puts. */
  private static final int ROWS_REMEMBERED = 16;

  private static final int LOADS_REMEMBERED = 16;

  /** One timestamp in so many is for loads. The time still catches up with a row that skips it. */
  private static final int LOADS_TURN = 16;

  /** A little over a millisecond, so that the time catches up with a shard that is always busy. */
  private static final long SHARED_FOR_MICROS = 1_100;

  private final WriteHistory history;

  /** The last timestamps of some rows, while the floor is ahead. The least recent comes first. */
  private final SequencedMap<ByteBuffer, Picked> lastOfRow = new LinkedHashMap<>();

  /** So that a load of many files raises the floor only once. The oldest comes first. */
  private final SequencedMap<Long, LoadTimestamp> ofLoads = new LinkedHashMap<>();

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
              : Picked.earlier(rowFloor < nowMicros ? -1 : rowFloor);
      next = Objects.requireNonNullElse(lastOfRow.remove(row), found).next(schema, nowMicros);
      if (isForLoads(next.micros(), schema)) {
        next = new Picked(schema.nextAbove(next.micros()), nowMicros);
      }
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

  /** Empty unless it was picked here, and lately. */
  Optional<LoadTimestamp> ofLoad(long load) {
    return Optional.ofNullable(ofLoads.get(load));
  }

  LoadTimestamp pickForLoad(long load, KeyRange rows, Schema schema, long nowMicros) {
    long floor = history.pickedTimestamp();
    long micros =
        nextForLoads(isFloorAheadOf(nowMicros) ? nowMicros : Math.max(nowMicros, floor), schema);
    // Or a put or a load that comes before this one is attached would get the same, and be
    // replaced.
    history.notePicked(micros);
    var picked = new LoadTimestamp(rows, micros, floor);
    ofLoads.put(load, picked);
    if (ofLoads.size() > LOADS_REMEMBERED) {
      ofLoads.pollFirstEntry();
    }
    return picked;
  }

  /** For a load's cells in a row that is not below the load's own timestamp. */
  long pickForLoadedRow(Schema schema, long rowFloor) {
    long micros = nextForLoads(rowFloor, schema);
    history.notePicked(micros);
    return micros;
  }

  private static long nextForLoads(long above, Schema schema) {
    long micros = schema.nextAbove(above);
    while (!isForLoads(micros, schema)) {
      micros = schema.nextAbove(micros);
    }
    return micros;
  }

  private static boolean isForLoads(long micros, Schema schema) {
    return (schema.hasWholeMillis() ? micros / 1_000 : micros) % LOADS_TURN == LOADS_TURN - 1;
  }

  private boolean isFloorAheadOf(long nowMicros) {
    return history.pickedTimestamp() - nowMicros > ClockLimits.MOST_SKEW_MICROS;
  }
}
