package io.refloat.fileservice.catalog.group;

import io.refloat.fileservice.catalog.disk.Position;
import io.refloat.fileservice.catalog.disk.Standing;

/**
 * The most that the others may have heard from a member. While its process lives, this stands in
 * for the census that would tell whether its disk has forgotten something.
 *
 * @param term it has voted in no later one
 * @param synced it has vouched for no entry of a later term, and for none with a higher index
 */
record Promised(long term, Position synced) {
  /** The term need not be there, since it can be written again. */
  boolean isKeptBy(Standing disk) {
    return disk.remembers()
        && disk.last().term() >= synced.term()
        && disk.last().index() >= synced.index();
  }
}
