package io.refloat.drill.chaos;

import java.util.Locale;

/**
 * A kind of request or fault that chaos has only when asked. Bugs were found behind each. None
 * draws on the storms' dice, and the time that those between storms take is added to the drill's.
 */
public enum Extra {
  /**
   * Between storms: a server stands still, and so do its clocks, with reads sent straight at it.
   */
  SUSPENSION,
  /** Between storms: a power cut, after which one rack stays away. */
  RACK_STAYS_DOWN,
  /** Between storms: a power cut, after which the catalog starts before its disks are mounted. */
  LATE_MOUNTS,
  /** Between storms: values of up to 10 MB, beside slow readers. */
  LARGE_VALUES,
  /** Between storms: more conditions on large values than a server has memory for. */
  CONDITIONS,
  /** Amid the storms: queued alterations that each give only one limit. */
  ALTERATIONS,
  /** Amid the storms: tokens that are used again, for the same request and for another. */
  TOKENS,
  /** Amid the storms: scans whose reader is interrupted, and goes on. */
  SCANS,
  /**
   * Amid the storms: snapshots, clones, restores, drops, truncates and range deletes of busy
   * tables.
   */
  SNAPSHOTS,
  /** Amid the storms: bulk loads, backups and restores of busy tables. */
  FILES;

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
