package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.expiry.Horizons;
import java.util.Arrays;

/**
 * What a shard knows besides its cells. Every sorted file carries one, so it lasts exactly as long
 * as the data, through every flush, compaction, split and merge.
 *
 * @param asOf it covers every edit to the shard's rows up to this one; a run's, only the run's own
 * @param pickedTimestamp the highest that the shard had picked
 * @param retryMemory encoded
 */
public record WriteHistorySnapshot(
    Sequence asOf, long pickedTimestamp, byte[] retryMemory, Horizons horizons) {
  /** Begins a block that has horizons. Retry memory alone begins with -1 or more. */
  private static final long WITH_HORIZONS = -2;

  /** One with no horizons. */
  public WriteHistorySnapshot(Sequence asOf, long pickedTimestamp, byte[] retryMemory) {
    this(asOf, pickedTimestamp, retryMemory, Horizons.NONE);
  }

  static WriteHistorySnapshot decode(Footer footer, byte[] block) {
    var in = new ByteReader(block);
    if (block.length == 0 || in.readSigned() != WITH_HORIZONS) {
      return new WriteHistorySnapshot(footer.checkpointAsOf(), footer.pickedTimestamp(), block);
    }
    Horizons horizons = Horizons.readFrom(in);
    byte[] rest = Arrays.copyOfRange(block, in.position(), block.length);
    return new WriteHistorySnapshot(
        footer.checkpointAsOf(), footer.pickedTimestamp(), rest, horizons);
  }

  /** All that the footer does not hold. */
  byte[] encodeBlock() {
    if (horizons.isEmpty()) {
      return retryMemory;
    }
    var out = new ByteWriter(retryMemory.length + Long.BYTES);
    out.writeSigned(WITH_HORIZONS);
    horizons.writeTo(out);
    out.write(retryMemory, 0, retryMemory.length);
    return out.toArray();
  }
}
