package io.refloat.fileservice.catalog.raft;

import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.fileservice.catalog.disk.RaftPosition;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;

/** Converts between our names for things and Ratis's. */
final class RaftNames {
  static final RaftGroupId GROUP = RaftGroupId.valueOf(RaftFolder.GROUP);

  private RaftNames() {}

  /** Without a colon, because Ratis puts the id into the name of a JMX bean. */
  static RaftPeerId idOf(Address member) {
    return RaftPeerId.valueOf(member.host() + "_" + member.port());
  }

  static Address addressOf(RaftPeerId id) {
    String text = id.toString();
    int cut = text.lastIndexOf('_');
    return new Address(text.substring(0, cut), Integer.parseInt(text.substring(cut + 1)));
  }

  static Address senderOf(RaftRpcRequestProto request) {
    return addressOf(RaftPeerId.valueOf(request.getRequestorId()));
  }

  static Address receiverOf(RaftRpcRequestProto request) {
    return addressOf(RaftPeerId.valueOf(request.getReplyId()));
  }

  static List<RaftPeer> peersOf(List<Address> members) {
    return members.stream()
        .map(m -> RaftPeer.newBuilder().setId(idOf(m)).setAddress(m.toString()).build())
        .toList();
  }

  static VoterSet rosterOf(RaftConfiguration configuration) {
    return new VoterSet(
        addressesOf(configuration.getCurrentPeers()),
        addressesOf(configuration.getPreviousPeers()));
  }

  static RaftPosition positionOf(TermIndex entry) {
    return new RaftPosition(entry.getTerm(), entry.getIndex());
  }

  private static List<Address> addressesOf(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> addressOf(peer.getId())).toList();
  }
}
