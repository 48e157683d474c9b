package io.refloat.drill.storage.workload;

import io.refloat.storage.StoragePath;

/** Is told of each wait as it ends, on any thread. Times are from the workload's clock. */
public interface Stopwatch {
  /** An append was acknowledged, or its writer gave up, or it was still waiting at the fence. */
  void append(long startNanos, long endNanos);

  /** A log that had not been fenced was, with all the tries that it took. */
  void fence(StoragePath log, long startNanos, long endNanos);
}
