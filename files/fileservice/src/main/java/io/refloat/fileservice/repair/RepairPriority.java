package io.refloat.fileservice.repair;

/** Why a copy is made, most urgent first. */
enum RepairPriority {
  /** No listed node can give it, and one that is not listed may. That is only listed. */
  UNREADABLE,
  /** The segment has at most one sound copy. */
  LAST_COPY,
  MISSING_COPY,
  /** It has three, but one rack's loss would take two, or one is on a node that is retiring. */
  MISPLACED_COPY,
  /** It is in no copyset, perhaps because it is on its way from one to another. */
  OUTSIDE_COPYSETS,
  UNEVEN_DISKS;

  /** Whether it is done slowly, and only while nothing else is. */
  boolean isGentle() {
    return compareTo(OUTSIDE_COPYSETS) >= 0;
  }
}
