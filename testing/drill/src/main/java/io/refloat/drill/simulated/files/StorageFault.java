package io.refloat.drill.simulated.files;

/** What can happen to a simulated file service, for some seconds. */
enum StorageFault {
  /** Each of these four falls on one file node, the catalog's leader, or a rack. */
  KILL,
  POWER_LOSS,
  PAUSE,
  ISOLATION,

  /** One host or client cannot send to one other, or to one whole role. */
  ONE_WAY_CUT,
  BAD_WEATHER,
  PAUSED_CLIENT,
  SLOW_DISK,
  STALLED_DISK,
  FAILING_DISK,
  TOTAL_POWER_LOSS,

  /**
   * These empty, lose or roll back some disks, and so wait until all that went before is repaired.
   */
  EMPTY_DISK,
  OLD_DISK,

  /** A disk fails or hangs for good under a running node, and is replaced once that is noticed. */
  DEAD_DISK,

  /**
   * All power is lost, and a log must be fenced while one rack stays down, for all one knows for
   * good.
   */
  RACK_STAYS_DOWN,

  /** Every file node is killed, and one with an old disk is back before the others. */
  OLD_DISK_RETURNS_FIRST;

  /** Whether calls to its victims get neither an answer nor a refusal. */
  boolean isSilent() {
    return this == POWER_LOSS || this == PAUSE || this == ISOLATION;
  }

  boolean spoilsDisks() {
    return compareTo(EMPTY_DISK) >= 0;
  }

  /** Whether enough is left running, if it comes alone, that no append need wait for its end. */
  boolean isMasked() {
    return switch (this) {
      case KILL, POWER_LOSS, PAUSE, ISOLATION, EMPTY_DISK, OLD_DISK -> true;
      case SLOW_DISK, STALLED_DISK, FAILING_DISK, DEAD_DISK -> true;
      case ONE_WAY_CUT, BAD_WEATHER, PAUSED_CLIENT -> false;
      case TOTAL_POWER_LOSS, RACK_STAYS_DOWN, OLD_DISK_RETURNS_FIRST -> false;
    };
  }
}
