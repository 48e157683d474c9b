package io.refloat.backup;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A set of paths in eight bytes each, for the tens of millions that manifests or a place may name.
 * It never misses one that was added. Of a trillion others, it takes a few for members.
 * Thread-safe.
 */
public final class PathDigests {
  private static final int BUCKET_BITS = 8;

  private final Bucket[] buckets = new Bucket[1 << BUCKET_BITS];

  public PathDigests() {
    Arrays.setAll(buckets, _ -> new Bucket());
  }

  public void add(String path) {
    long digest = digestOf(path);
    bucketOf(digest).add(digest);
  }

  /** Quick, unless calls alternate with additions. */
  public boolean contains(String path) {
    long digest = digestOf(path);
    return bucketOf(digest).contains(digest);
  }

  private Bucket bucketOf(long digest) {
    return buckets[(int) (digest >>> (Long.SIZE - BUCKET_BITS))];
  }

  private static long digestOf(String path) {
    return Hashing.farmHashFingerprint64().hashString(path, StandardCharsets.UTF_8).asLong();
  }

  /** Many of them, so that growing never needs twice the memory. */
  private static final class Bucket {
    private long[] digests = new long[4];
    private int size;
    private int sorted;

    synchronized void add(long digest) {
      if (size == digests.length) {
        sort();
        digests = Arrays.copyOf(digests, Math.max(digests.length, size + size / 2 + 1));
      }
      digests[size++] = digest;
    }

    synchronized boolean contains(long digest) {
      sort();
      return Arrays.binarySearch(digests, 0, size, digest) >= 0;
    }

    /** Also drops repeats. */
    private void sort() {
      if (sorted < size) {
        Arrays.sort(digests, 0, size);
        sorted = 1;
        for (int i = 1; i < size; i++) {
          if (digests[i] != digests[sorted - 1]) {
            digests[sorted++] = digests[i];
          }
        }
        size = sorted;
      }
    }
  }
}
