package io.refloat.drill.chaos;

/** Whom a fault falls on. The nodes are drawn when it strikes. */
enum Target {
  SERVER,
  EVERY_SERVER,
  FILE_NODE,
  EVERY_FILE_NODE,
  /** The leader, half of the time. */
  CATALOG_MEMBER,
  CATALOG_MAJORITY,
  /** The active one, three times in four. */
  COORDINATOR,
  EVERY_COORDINATOR,
  RACK,
  TWO_RACKS,
  EVERYTHING,
  /** A file node, a catalog member or both, of the one rack whose disks may go bad in a storm. */
  WEAK_DISKS
}
