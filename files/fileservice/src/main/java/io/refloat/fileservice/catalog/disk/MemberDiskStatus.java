package io.refloat.fileservice.catalog.disk;

import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Description;
import io.refloat.protocol.files.group.Description.Disk;

/** What a member has to show: the state of its disk, its term, and where its log ends. */
public record MemberDiskStatus(Disk disk, long term, RaftPosition last, VoterSet roster) {
  public static MemberDiskStatus from(Description message) {
    return new MemberDiskStatus(
        message.getDisk(),
        message.getTerm(),
        RaftPosition.from(message.getLast()),
        new VoterSet(
            message.getMembersList().stream().map(Address::parse).toList(),
            message.getOldMembersList().stream().map(Address::parse).toList()));
  }

  public Description toMessage() {
    return Description.newBuilder()
        .setDisk(disk)
        .setTerm(term)
        .setLast(last.toMessage())
        .addAllMembers(roster.members().stream().map(Address::toString).toList())
        .addAllOldMembers(roster.oldMembers().stream().map(Address::toString).toList())
        .build();
  }

  /** Whether the disk says anything of the past. It may still be an old one. */
  public boolean remembers() {
    return disk == Disk.USED;
  }
}
