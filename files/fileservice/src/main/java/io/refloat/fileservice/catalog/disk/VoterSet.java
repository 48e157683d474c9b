package io.refloat.fileservice.catalog.disk;

import io.refloat.protocol.Address;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;

/** The members of the group. While they are being changed, the old ones count as well. */
public record VoterSet(List<Address> members, List<Address> oldMembers) {
  public static VoterSet of(List<Address> members) {
    return new VoterSet(members, List.of());
  }

  static VoterSet from(RaftConfigurationProto configuration) {
    return new VoterSet(
        addressesOf(configuration.getPeersList()), addressesOf(configuration.getOldPeersList()));
  }

  /** One list of members, or two, of each of which a decision needs a majority. */
  public List<List<Address>> electorates() {
    return oldMembers.isEmpty() ? List.of(members) : List.of(members, oldMembers);
  }

  public List<Address> everyone() {
    return Stream.concat(members.stream(), oldMembers.stream()).distinct().toList();
  }

  public boolean isMajority(Set<Address> some) {
    return electorates().stream()
        .allMatch(all -> all.stream().filter(some::contains).count() > all.size() / 2);
  }

  private static List<Address> addressesOf(List<RaftPeerProto> peers) {
    return peers.stream().map(peer -> Address.parse(peer.getAddress())).toList();
  }
}
