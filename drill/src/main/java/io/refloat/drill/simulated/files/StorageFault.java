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

  /** These spoil the disks of one rack, and so wait until all that went before is repaired. */
  EMPTY_DISKS,
  OLD_DISKS,

  /** Every file node is killed, and the rack with old disks is back before the others. */
  OLD_DISKS_RETURN_FIRST;

  boolean spoilsDisks() {
    return compareTo(EMPTY_DISKS) >= 0;
  }

  /** Whether enough is left running, if it comes alone, that no append need wait for its end. */
  boolean isMasked() {
    return switch (this) {
      case KILL, POWER_LOSS, PAUSE, ISOLATION, EMPTY_DISKS, OLD_DISKS -> true;
      case SLOW_DISK, STALLED_DISK, FAILING_DISK -> true;
      case ONE_WAY_CUT, BAD_WEATHER, PAUSED_CLIENT -> false;
      case TOTAL_POWER_LOSS, OLD_DISKS_RETURN_FIRST -> false;
    };
  }
}
