package io.refloat.drill.storage.workload;

import io.refloat.storage.StoragePath;
import java.util.SplittableRandom;

/** The bytes that belong under a name, different for every name and number. */
final class Contents {
  private Contents() {}

  /** Mostly small, some empty, and one in 500 large enough to cross any buffer on the way. */
  static byte[] entry(StoragePath log, long number) {
    SplittableRandom random = source(log, number);
    int kind = random.nextInt(500);
    return bytes(random, kind < 25 ? 0 : kind < 499 ? 1 << 10 : 512 << 10);
  }

  /** What the writer numbered {@code author} puts in a file. */
  static byte[] file(StoragePath file, int author) {
    SplittableRandom random = source(file, author);
    int kind = random.nextInt(20);
    return bytes(random, kind == 0 ? 0 : kind < 19 ? 200 << 10 : 5 << 20);
  }

  private static SplittableRandom source(StoragePath path, long number) {
    return new SplittableRandom(((long) path.name().hashCode() << 32) + number);
  }

  private static byte[] bytes(SplittableRandom random, int longest) {
    var bytes = new byte[random.nextInt(longest + 1)];
    random.nextBytes(bytes);
    return bytes;
  }
}
