package io.refloat.drill.history;

import java.util.Locale;

/** Something that took effect at one instant between two readings of a history's clock. */
interface Timed {
  /** The deadline of a call whose outcome is unknown: it may take effect at any time, or never. */
  long NEVER = Long.MAX_VALUE;

  long invoked();

  /** When it had taken effect at the latest. It precedes whatever was invoked after that. */
  long deadline();

  static String interval(long fromNanos, long toNanos) {
    return String.format(Locale.ROOT, "[%.6f s, %.6f s]", fromNanos / 1e9, toNanos / 1e9);
  }
}
