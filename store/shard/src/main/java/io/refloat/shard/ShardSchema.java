package io.refloat.shard;

import io.refloat.shard.expiry.WriterLags;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.WriterLag;
import org.jspecify.annotations.Nullable;

/** A table's schema as it applies to one shard, whose writers may have been behind. Thread-safe. */
final class ShardSchema {
  private record Applied(Schema ofTable, WriterLags lags, Schema ofShard) {}

  private static final long ANY_MICROS = Long.MAX_VALUE / 2;

  private final ShardHost host;
  private volatile @Nullable WriterLags lags;
  private volatile @Nullable Applied last;

  ShardSchema(ShardHost host) {
    this.host = host;
  }

  /** Until the first call any writer may have been behind, since the shard is still being read. */
  void follow(WriterLags all) {
    lags = all;
  }

  Schema get() {
    Schema ofTable = host.schema();
    WriterLags known = lags;
    if (known == null) {
      return ofTable.withLags(
          ofTable.families().stream()
              .map(it -> new WriterLag(it.id(), 0, KeyRange.ALL, ANY_MICROS, ANY_MICROS, 0))
              .toList());
    }
    if (known.all().isEmpty()) {
      return ofTable;
    }
    Applied applied = last;
    if (applied == null || !applied.ofTable().equals(ofTable) || !applied.lags().equals(known)) {
      applied = new Applied(ofTable, known, ofTable.withLags(known.all()));
      last = applied;
    }
    return applied.ofShard();
  }
}
