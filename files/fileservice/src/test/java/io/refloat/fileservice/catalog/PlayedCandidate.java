package io.refloat.fileservice.catalog;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.LogPosition;
import io.refloat.protocol.files.group.RaftMessage;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;

/** Sends what a stopped member would in one election, so that a test chooses when each arrives. */
final class PlayedCandidate {
  private final LocalCatalog catalog;
  private final Address self;
  private final long term;
  private final TermIndexProto last;
  private final Map<Address, Long> nonces = new ConcurrentHashMap<>();

  PlayedCandidate(LocalCatalog catalog, Address self, long term, LogPosition last) {
    this.catalog = catalog;
    this.self = self;
    this.term = term;
    this.last =
        TermIndexProto.newBuilder().setTerm(last.getTerm()).setIndex(last.getIndex()).build();
  }

  boolean winsTrialVoteOf(Address voter) throws IOException {
    RaftMessage reply = ask(voter, request(voter).setPreVote(true).setCandidateTerm(term - 1));
    nonces.put(voter, reply.getNonce());
    return grants(reply);
  }

  boolean winsVoteOf(Address voter) throws IOException {
    return grants(ask(voter, request(voter).setCandidateTerm(term)));
  }

  /** A new leader's first entry. */
  void appendTo(Address follower) {
    var entry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(last.getIndex() + 1)
            .setMetadataEntry(MetadataProto.getDefaultInstance());
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(headerFor(follower))
            .setLeaderTerm(term)
            .setPreviousLog(last)
            .addEntries(entry);
    send(follower, CatalogPeerGrpc.getAppendEntriesMethod(), request.build().toByteArray());
  }

  private RequestVoteRequestProto.Builder request(Address voter) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(headerFor(voter))
        .setCandidateLastEntry(last);
  }

  private RaftMessage ask(Address voter, RequestVoteRequestProto.Builder request) {
    return send(voter, CatalogPeerGrpc.getRequestVoteMethod(), request.build().toByteArray());
  }

  /** A refusal gives an empty reply. */
  private RaftMessage send(
      Address to, MethodDescriptor<RaftMessage, RaftMessage> method, byte[] content) {
    var message =
        RaftMessage.newBuilder()
            .setContent(ByteString.copyFrom(content))
            .setNonce(nonces.getOrDefault(to, 0L))
            .addGroup(self.toString());
    return catalog
        .callAt(to, method, message.build())
        .exceptionally(_ -> RaftMessage.getDefaultInstance())
        .join();
  }

  private RaftRpcRequestProto.Builder headerFor(Address to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(idOf(self).toByteString())
        .setReplyId(idOf(to).toByteString())
        .setRaftGroupId(
            ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(RaftFolder.GROUP)));
  }

  private static RaftPeerId idOf(Address member) {
    return RaftPeerId.valueOf(member.host() + "_" + member.port());
  }

  private static boolean grants(RaftMessage reply) throws IOException {
    return RequestVoteReplyProto.parseFrom(reply.getContent().toByteArray())
        .getServerReply()
        .getSuccess();
  }
}
