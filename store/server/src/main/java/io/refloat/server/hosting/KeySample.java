package io.refloat.server.hosting;

import com.google.common.hash.Hashing;
import io.refloat.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An even sample of the keys that a hot shard is asked for, to find where its load divides. A key
 * counts only if it would have divided two samples in turn. So neither one hot row nor keys that
 * only rise, whose load a split would not share out, ever give one. For any thread.
 */
final class KeySample {
  private static final int KEYS = 128;

  /** Of the requests, for each side. */
  private static final double LEAST_SHARE = 0.25;

  private final AtomicLong seen = new AtomicLong();

  // Guarded by this.
  private List<byte[]> present = new ArrayList<>();
  private List<byte[]> previous = List.of();

  /** Reservoir sampling, with a hash of the count for its random number. Seldom takes the lock. */
  void add(byte[] key) {
    long count = seen.incrementAndGet();
    long slot =
        count <= KEYS
            ? count - 1
            : Math.floorMod(Hashing.murmur3_128().hashLong(count).asLong(), count);
    if (slot < KEYS) {
      // A scan's start may be longer than any boundary.
      keep((int) slot, Arrays.copyOf(key, Math.min(key.length, Limits.MAX_ROW_KEY_BYTES)));
    }
  }

  private synchronized void keep(int slot, byte[] key) {
    if (present.size() < KEYS) {
      present.add(key);
    } else {
      present.set(slot, key);
    }
  }

  /** The first key of the upper part, or an empty one. Begins the next sample. */
  synchronized byte[] divide() {
    byte[] best = {};
    double bestShare = LEAST_SHARE;
    for (byte[] key : present) {
      double share = Math.min(smallerShare(present, key), smallerShare(previous, key));
      if (share > bestShare) {
        best = key;
        bestShare = share;
      }
    }
    if (present.size() == KEYS) {
      previous = present;
      present = new ArrayList<>();
      seen.set(0);
    }
    return best;
  }

  private static double smallerShare(List<byte[]> sample, byte[] key) {
    long below = sample.stream().filter(other -> Arrays.compareUnsigned(other, key) < 0).count();
    return sample.size() < KEYS ? 0 : (double) Math.min(below, KEYS - below) / KEYS;
  }
}
