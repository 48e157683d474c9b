package io.refloat.drill.storage.workload;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Storage gave an answer that its contract forbids, or none at all. */
final class BrokenPromise extends RuntimeException {
  BrokenPromise(String what) {
    super(what);
  }

  @FormatMethod
  static void unless(boolean kept, String format, @Nullable Object... arguments) {
    if (!kept) {
      throw new BrokenPromise(format.formatted(arguments));
    }
  }
}
