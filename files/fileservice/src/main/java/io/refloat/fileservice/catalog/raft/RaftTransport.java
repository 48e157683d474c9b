package io.refloat.fileservice.catalog.raft;

import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.RaftMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Carries Ratis's calls over our {@link Network}, so that a member has one port, secured like every
 * other. Calls that come in go through {@link RatisInstance}.
 */
final class RaftTransport implements ServerFactory, RaftServerRpc {
  private static final String PARAMETER = "refloat.transport";

  private final RaftPeers peers;
  private final Consumer<Exception> onLogFailure;
  private final EarlyElection early;
  private final Candidacy candidacy = new Candidacy();

  RaftTransport(RaftPeers peers, EarlyElection early, Consumer<Exception> onLogFailure) {
    this.early = early;
    this.peers = peers;
    this.onLogFailure = onLogFailure;
  }

  /** Ratis makes one of these from its class name, and is handed the transport as a parameter. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER, RaftTransport.class);
    }
  }

  Parameters asParameters() {
    var parameters = new Parameters();
    parameters.put(PARAMETER, this, RaftTransport.class);
    return parameters;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    return new FollowerAppender(server, leader, follower, peers, onLogFailure);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    Address to = RaftNames.receiverOf(request.getServerRequest());
    Optional<Address> silent = early.leaderGivenUp();
    if (silent.equals(Optional.of(to))) {
      // Or else a vote that is lost among the others would last for the whole election timeout.
      throw new IOException(to + " has fallen silent");
    }
    long nonce =
        request.getPreVote() ? VoteNonce.NONE : candidacy.nonceFor(to, request.getCandidateTerm());
    // Also a reply that comes after Ratis has stopped waiting is of use to the next election.
    CompletableFuture<RaftMessage> reply =
        peers
            .requestVote(to, request, nonce, silent.isPresent())
            .thenApply(
                message -> {
                  candidacy.heard(to, message.getNonce());
                  return message;
                });
    return RequestVoteReplyProto.parseFrom(RaftPeers.await(reply).getContent().toByteArray());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("the replicator sends entries itself");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("a member that has fallen behind copies files itself");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto r) {
    throw new UnsupportedOperationException("leadership is never handed over");
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(peers.self().host(), peers.self().port());
  }

  // The network connects by itself, and is opened and closed by its owner.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
