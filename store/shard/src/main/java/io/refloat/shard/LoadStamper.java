package io.refloat.shard;

import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LoadTimestamp;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/**
 * Picks the timestamps of bulk loads, under the lock by which the shard makes its edits, and from
 * the same picker as those of puts. Thread-safe.
 */
final class LoadStamper {
  /** The shard's log. Called under the lock. */
  interface Edits {
    /** Logs that timestamps up to this one are taken, unless the shard has stopped logging. */
    void reserve(long micros);

    CompletableFuture<Boolean> confirm();
  }

  private final ShardHost host;
  private final KeyRange range;
  private final TimestampPicker timestamps;
  private final WriteHistory history;
  private final ReadSet.Reader reader;
  private final HorizonKeeper horizons;
  private final RowLockTable claims;
  private final Lock lock;
  private final Edits edits;

  LoadStamper(
      ShardHost host,
      KeyRange range,
      TimestampPicker timestamps,
      WriteHistory history,
      ReadSet.Reader reader,
      HorizonKeeper horizons,
      RowLockTable claims,
      Lock lock,
      Edits edits) {
    this.host = host;
    this.range = range;
    this.timestamps = timestamps;
    this.history = history;
    this.reader = reader;
    this.horizons = horizons;
    this.claims = claims;
    this.lock = lock;
    this.edits = edits;
  }

  LoadTimestamp timestampFor(long load) {
    return locked(() -> timestamps.ofLoad(load).orElseGet(() -> pick(load)));
  }

  private LoadTimestamp pick(long load) {
    LoadTimestamp picked = timestamps.pickForLoad(load, range, host.schema(), host.stampMicros());
    logFloor();
    return picked;
  }

  /** True once the picks so far are durable, or false if the shard stops logging first. */
  CompletableFuture<Boolean> confirm() {
    return locked(edits::confirm);
  }

  /** The row is claimed, so that no put comes between its search and the pick. */
  long timestampFor(LoadTimestamp picked, byte[] row, ReadScope scope) {
    return claims.whileClaimed(row, scope, () -> stampClaimed(picked.micros(), row, scope));
  }

  private long stampClaimed(long ofLoad, byte[] row, ReadScope scope) {
    var lead = new TimestampPicker.Lead(ofLoad, Math.max(ofLoad, locked(history::pickedTimestamp)));
    long rowFloor = reader.rowFloor(row, horizons.expiry(), lead, scope);
    if (rowFloor < ofLoad) {
      return ofLoad;
    }
    return locked(
        () -> {
          long micros = timestamps.pickForLoadedRow(host.schema(), rowFloor);
          logFloor();
          return micros;
        });
  }

  /** No later owner of any of the rows may give a put what a load has got, whatever its clock. */
  private void logFloor() {
    edits.reserve(history.pickedTimestamp());
  }

  private <T> T locked(Supplier<T> work) {
    lock.lock();
    try {
      return work.get();
    } finally {
      lock.unlock();
    }
  }
}
