package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The table that a {@link ModelLoad} creates, and its traffic.
 *
 * @param pause between one worker's requests, on average
 * @param heavyWorkers how many of the workers have rows of over a megabyte
 * @param keyBytes of every row and every shard's start. A map of long keys needs several pages
 */
public record ModelPlan(
    long seed,
    String table,
    int workers,
    int heavyWorkers,
    Duration pause,
    int shards,
    int keyBytes) {
  /** The places for one worker's rows. */
  static final int SLOTS = 4;

  private static final int NAME_BYTES = "000/0/00000".length();

  /** A slot's row is replaced by the next {@code generation} when its state becomes unknown. */
  ByteString key(int worker, int slot, int generation) {
    String name = "%03d/%d/%05d".formatted(worker, slot, generation);
    return ByteString.copyFromUtf8(name + ".".repeat(Math.max(keyBytes - NAME_BYTES, 0)));
  }

  /** Spread over the slots, and then over their generations. */
  List<ByteString> splitKeys() {
    int places = workers * SLOTS;
    return IntStream.range(1, shards)
        .map(shard -> shards > places ? shard : shard * places / shards)
        .mapToObj(place -> key(place % places / SLOTS, place % SLOTS, place / places))
        .sorted(ByteString.unsignedLexicographicalComparator())
        .toList();
  }

  static String describe(ByteString key) {
    return key.substring(0, Math.min(key.size(), NAME_BYTES)).toStringUtf8();
  }
}
