package io.refloat.drill.storage;

import java.util.Locale;

/** One kind of trouble. Which nodes it falls on is drawn when it strikes. */
record Fault(Harm harm, Target target) {
  enum Harm {
    KILL,
    PAUSE,
    WIPE,
    ROLL_BACK,
    CORRUPT,
    /** Everything is killed, and the target returns before the rest, with an old disk. */
    RETURN_FIRST_AND_OLD
  }

  enum Target {
    FILE_NODE,
    /** The leader, half of the time. */
    CATALOG_MEMBER,
    RACK,
    TWO_RACKS,
    CATALOG_MAJORITY,
    EVERYTHING
  }

  @Override
  public String toString() {
    return (harm + ": " + target).toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
