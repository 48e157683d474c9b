package io.refloat.drill.standin;

import io.refloat.protocol.table.KeyRange;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The files of a table's shards, by the word of the stand-ins and not of the coordinator. A shard
 * that has been closed since has those that it left, after the flush or compaction of its close.
 */
public final class TableFiles {
  private final List<Shard> shards;

  record Shard(KeyRange range, Supplier<List<String>> paths) {}

  TableFiles(List<Shard> shards) {
    this.shards = shards;
  }

  public int shards() {
    return shards.size();
  }

  /** Of all files, each counted once. */
  public long bytes() {
    return StandIns.FILE_BYTES
        * shards.stream().flatMap(it -> it.paths().get().stream()).distinct().count();
  }

  /** What is wrong, unless {@code later} has the same shards, each with the very same files. */
  public Optional<String> differenceFrom(TableFiles later) {
    var byRange = new HashMap<KeyRange, Shard>();
    later.shards.forEach(it -> byRange.put(it.range(), it));
    for (Shard shard : shards) {
      List<String> had = shard.paths().get();
      Shard same = byRange.remove(shard.range());
      if (same == null || !same.paths().get().equals(had)) {
        return Optional.of(
            "a shard had %s, and now has %s"
                .formatted(had, same == null ? "other bounds" : same.paths().get()));
      }
    }
    return later.shards() == shards()
        ? Optional.empty()
        : Optional.of("it had %d shards, and now has %d".formatted(shards(), later.shards()));
  }
}
