package io.refloat.environment;

import java.lang.ref.SoftReference;

/**
 * Notices that the heap has been full, whichever thread met the error. The JVM clears every soft
 * reference before it throws one, and otherwise only those that have long been unused.
 */
final class MemoryShortages {
  private SoftReference<Object> witness = new SoftReference<>(new Object());
  private long count;

  synchronized long count() {
    if (witness.get() == null) {
      witness = new SoftReference<>(new Object());
      count++;
    }
    return count;
  }
}
