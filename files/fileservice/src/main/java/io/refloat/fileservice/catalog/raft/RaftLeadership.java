package io.refloat.fileservice.catalog.raft;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.fileservice.catalog.raft.CatalogStateMachine.Applied;
import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Command;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.function.CheckedSupplier;

/** One term in which Ratis has made this member the leader. */
final class RaftLeadership implements CatalogLeadership {
  private final RaftServer.Division division;
  private final long term;
  private final CatalogState state;
  private final RaftPeers peers;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final CoalescedCalls confirmations = new CoalescedCalls(this::poll);
  private volatile Set<Address> lastMajority = Set.of();

  RaftLeadership(RaftServer.Division division, long term, CatalogState state, RaftPeers peers) {
    this.division = division;
    this.term = term;
    this.state = state;
    this.peers = peers;
  }

  @Override
  public boolean holds() {
    DivisionInfo info = division.getInfo();
    return info.isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term;
  }

  @Override
  public CatalogState state() {
    return state;
  }

  @Override
  public VoterSet roster() {
    return RaftNames.rosterOf(division.getRaftConf());
  }

  @Override
  public CompletableFuture<MessageLite> submit(Command.Builder draft) {
    Command command = draft.setTerm(term).build();
    CatalogChange.of(command);
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setCallId(calls.incrementAndGet())
            .setServerId(division.getId())
            .setGroupId(RaftNames.GROUP)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command.toByteArray())))
            .build();
    // Straight to the division: the server would first hand the request to a pool of threads.
    var raft = (RaftClientAsynchronousProtocol) division;
    return ask(() -> raft.submitClientRequestAsync(request))
        .thenApply(
            reply -> {
              if (reply.getMessage() instanceof Applied(MessageLite applied)) {
                return applied;
              }
              throw deposed();
            });
  }

  /**
   * Ratis's own linearizable reads skip the round while nothing new has been committed, so a leader
   * that was deposed during a pause would answer from its stale state.
   */
  @Override
  public CompletableFuture<Void> confirm() {
    return confirmations.next();
  }

  @Override
  public CompletableFuture<Long> termOf(Address member) {
    return member.equals(peers.self())
        ? CompletableFuture.completedFuture(term)
        : peers.term(member);
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Address> expected, List<Address> members) {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RaftNames.peersOf(expected))
            .setServersInNewConf(RaftNames.peersOf(members))
            .build();
    var request =
        new SetConfigurationRequest(
            client, division.getId(), RaftNames.GROUP, calls.incrementAndGet(), arguments);
    return ask(() -> division.getRaftServer().setConfigurationAsync(request)).thenRun(() -> {});
  }

  private void poll(CompletableFuture<Void> round) {
    var poll =
        new LeadershipCheck(
            roster(),
            member -> termOf(member).thenApply(theirs -> theirs <= term),
            peers.environment());
    poll.run(lastMajority, peers.slowReply())
        .thenAccept(
            majority -> {
              lastMajority = majority;
              if (!majority.isEmpty() && holds()) {
                round.complete(null);
              } else {
                round.completeExceptionally(deposed());
              }
            });
  }

  private CompletableFuture<RaftClientReply> ask(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> call) {
    CompletableFuture<RaftClientReply> answer;
    try {
      answer = call.get();
    } catch (IOException | IllegalStateException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    return answer.handle(
        (reply, failure) -> {
          if (failure == null && reply.isSuccess()) {
            return reply;
          }
          throw unavailable(String.valueOf(failure == null ? reply.getException() : failure));
        });
  }

  private StatusRuntimeException deposed() {
    return unavailable(peers.self() + " no longer leads a majority");
  }

  private static StatusRuntimeException unavailable(String why) {
    return Status.UNAVAILABLE.withDescription(why).asRuntimeException();
  }
}
