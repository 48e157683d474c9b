package io.refloat.fileservice.catalog.group;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.fileservice.catalog.disk.Roster;
import io.refloat.fileservice.catalog.group.CatalogMachine.Applied;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.Change;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Command;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

/**
 * This member's right to change and read the catalog, for one term. Once the term is over every
 * future fails with {@code UNAVAILABLE}, and no command has any further effect.
 */
public final class Leadership {
  private final RaftServer.Division division;
  private final long term;
  private final CatalogState state;
  private final Peers peers;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final SharedRounds confirmations = new SharedRounds(this::poll);

  Leadership(RaftServer.Division division, long term, CatalogState state, Peers peers) {
    this.division = division;
    this.term = term;
    this.state = state;
    this.peers = peers;
  }

  /** Whether we lead as far as we know. Only {@link #confirm} proves it. */
  public boolean holds() {
    DivisionInfo info = division.getInfo();
    return info.isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term;
  }

  /** Holds only committed changes, but may lack a later leader's until {@link #confirm}. */
  public CatalogState state() {
    return state;
  }

  public Roster roster() {
    return RaftNames.rosterOf(division.getRaftConf());
  }

  /**
   * Logs and applies a command, and gives the reply of its {@link Change}. May block for a moment.
   * The future ends only when the command has been applied, was never logged, or the term is over.
   *
   * @throws IllegalArgumentException if the command is malformed
   */
  public CompletableFuture<MessageLite> submit(Command.Builder draft) {
    Command command = draft.setTerm(term).build();
    Change.of(command);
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
   * Completes once a majority, asked after this call, knows of no later term. A read of {@link
   * #state} that follows is linearizable. No clock is trusted, and concurrent calls share a round.
   *
   * <p>Ratis's own linearizable reads skip the round while nothing new has been committed, so a
   * leader that was deposed during a pause would answer from its stale state.
   */
  public CompletableFuture<Void> confirm() {
    return confirmations.next();
  }

  /** The term of a member that has joined. */
  public CompletableFuture<Long> termOf(Address member) {
    return member.equals(peers.self())
        ? CompletableFuture.completedFuture(term)
        : peers.term(member);
  }

  /** Changes the members, if they are still {@code expected}. New ones must be running. */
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
    Roster roster = roster();
    Set<Address> loyal = ConcurrentHashMap.newKeySet();
    var answers = new ArrayList<CompletableFuture<Void>>();
    for (Address member : roster.everyone()) {
      answers.add(
          termOf(member)
              .thenAccept(
                  theirs -> {
                    if (theirs <= term
                        && loyal.add(member)
                        && roster.isMajority(loyal)
                        && holds()) {
                      round.complete(null);
                    }
                  }));
    }
    CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (ignored, failure) -> {
              if (!round.isDone()) {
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
