package io.refloat.fileservice.catalog.raft;

import io.refloat.fileservice.catalog.disk.MemberDiskStatus;
import io.refloat.fileservice.catalog.disk.RaftPosition;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Description.Disk;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a starting member has heard from the others, and whether that is enough to make up for
 * anything that its own disk may have forgotten.
 */
record RejoinQuorum(Address self, MemberDiskStatus own, Map<Address, MemberDiskStatus> others) {
  /** How far a census can be relied on, from worst to best. */
  enum Verdict {
    /** So many disks are empty or damaged that committed changes may have gone with them. */
    TOO_MANY_DISKS_LOST,
    /** A new catalog, whose members were not all started with the same list. */
    DIFFERENT_MEMBERS,
    TOO_FEW_ANSWERS,
    /**
     * Every majority that we were ever part of has another member among those heard. But someone
     * who was not heard may still be counting a vote or an acknowledgement that we have forgotten.
     */
    OVERLAPS_EVERY_MAJORITY,
    /** Every member was heard, and so was whoever holds anything that we once promised. */
    COMPLETE
  }

  /** The members, as the log that is furthest ahead has them. */
  VoterSet roster() {
    return all().max(Comparator.comparing(MemberDiskStatus::last)).orElseThrow().roster();
  }

  RaftPosition furthest() {
    return all().map(MemberDiskStatus::last).max(Comparator.naturalOrder()).orElseThrow();
  }

  long highestTerm() {
    return all().mapToLong(MemberDiskStatus::term).max().orElseThrow();
  }

  List<Address> silent() {
    return roster().everyone().stream().filter(member -> standingOf(member) == null).toList();
  }

  Verdict verdict() {
    if (furthest().equals(RaftPosition.NONE) && all().noneMatch(s -> s.disk() == Disk.DAMAGED)) {
      Set<Address> members = Set.copyOf(own.roster().members());
      if (all().anyMatch(standing -> !members.equals(Set.copyOf(standing.roster().members())))) {
        return Verdict.DIFFERENT_MEMBERS;
      }
      // The first start: all members are here, and none has ever logged anything.
      if (silent().isEmpty()) {
        return Verdict.COMPLETE;
      }
    }
    return roster().electorates().stream()
        .map(this::verdictAmong)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private Verdict verdictAmong(List<Address> members) {
    int minority = (members.size() - 1) / 2;
    List<MemberDiskStatus> heard =
        members.stream().map(this::standingOf).filter(Objects::nonNull).toList();
    if (heard.size() == members.size()) {
      long lost = heard.stream().filter(standing -> !standing.remembers()).count();
      return lost <= minority ? Verdict.COMPLETE : Verdict.TOO_MANY_DISKS_LOST;
    }
    long witnesses =
        members.stream().map(others::get).filter(s -> s != null && s.remembers()).count();
    return witnesses > minority ? Verdict.OVERLAPS_EVERY_MAJORITY : Verdict.TOO_FEW_ANSWERS;
  }

  private @Nullable MemberDiskStatus standingOf(Address member) {
    return member.equals(self) ? own : others.get(member);
  }

  private Stream<MemberDiskStatus> all() {
    return Stream.concat(Stream.of(own), others.values().stream());
  }
}
