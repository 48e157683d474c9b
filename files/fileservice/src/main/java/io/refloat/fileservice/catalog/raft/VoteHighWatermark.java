package io.refloat.fileservice.catalog.raft;

import io.refloat.fileservice.catalog.disk.MemberDiskStatus;
import io.refloat.fileservice.catalog.disk.RaftPosition;

/**
 * The most that the others may have heard from a member. While its process lives, this stands in
 * for the census that would tell whether its disk has forgotten something.
 *
 * @param term it has voted in no later one
 * @param synced it has vouched for no entry of a later term, and for none with a higher index
 */
record VoteHighWatermark(long term, RaftPosition synced) {
  /** The term need not be there, since it can be written again. */
  boolean isKeptBy(MemberDiskStatus disk) {
    return disk.remembers()
        && disk.last().term() >= synced.term()
        && disk.last().index() >= synced.index();
  }
}
