package io.refloat.server.hosting;

import com.google.common.hash.Hashing;
import io.refloat.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * An even sample of the keys that a hot shard is asked for, to find where its load divides. A key
 * counts only if it would have divided two samples in turn. So neither one hot row nor keys that
 * only rise, whose load a split would not share out, ever give one. For any thread.
 */
public final class KeySample {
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
  public synchronized byte[] divide() {
    byte[] best = {};
    double bestShare = LEAST_SHARE;
    for (byte[] key : present) {
      double share = Math.min(smallerShare(present, key), smallerShare(previous, key));
      if (share > bestShare) {
        best = key;
        bestShare = share;
      }
    }
    beginNext();
    return best;
  }

  /**
   * Keys that cut it into up to so many like parts, each of which had requests in both samples.
   * Begins the next sample.
   */
  public synchronized List<byte[]> cut(int parts) {
    var cuts = new ArrayList<byte[]>();
    if (present.size() == KEYS && previous.size() == KEYS) {
      List<byte[]> both =
          Stream.concat(present.stream(), previous.stream())
              .sorted(Arrays::compareUnsigned)
              .toList();
      long least = Math.max((long) (KEYS * LEAST_SHARE / parts), 1);
      byte[] last = {};
      for (int part = 1; part < Math.min(parts, KEYS); part++) {
        byte[] key = both.get(part * both.size() / parts);
        if (leavesEnough(present, last, key, least) && leavesEnough(previous, last, key, least)) {
          cuts.add(key);
          last = key;
        }
      }
    }
    beginNext();
    return cuts;
  }

  private synchronized void beginNext() {
    if (present.size() == KEYS) {
      previous = present;
      present = new ArrayList<>();
      seen.set(0);
    }
  }

  /** Between the last cut and this one, and above this one. */
  private static boolean leavesEnough(List<byte[]> sample, byte[] last, byte[] key, long least) {
    long below = countBelow(sample, key);
    return below - countBelow(sample, last) >= least && KEYS - below >= least;
  }

  private static long countBelow(List<byte[]> sample, byte[] key) {
    return sample.stream().filter(other -> Arrays.compareUnsigned(other, key) < 0).count();
  }

  private static double smallerShare(List<byte[]> sample, byte[] key) {
    long below = countBelow(sample, key);
    return sample.size() < KEYS ? 0 : (double) Math.min(below, KEYS - below) / KEYS;
  }
}
