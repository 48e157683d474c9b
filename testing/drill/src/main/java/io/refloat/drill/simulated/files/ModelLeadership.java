package io.refloat.drill.simulated.files;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One term of a {@link CatalogHost} as the leader. It builds its state afresh from the log. */
final class ModelLeadership implements CatalogLeadership {
  private static final Duration HEARTBEAT = Duration.ofMillis(125);
  private static final Duration LONGEST_ROUND = Duration.ofMillis(4);

  private final CatalogHost self;
  private final ConsensusModel consensus;
  private final Environment process;
  private final long term;
  private final CatalogState state = new CatalogState();
  private final Signal work;
  private final List<Pending<?>> pending = new ArrayList<>();
  private boolean holds = true;

  /** What is done, and answered, once a majority has been heard. */
  private record Pending<R>(Supplier<R> effect, CompletableFuture<R> reply) {
    void complete() {
      reply.complete(takeEffect());
    }

    R takeEffect() {
      return effect.get();
    }

    void fail() {
      reply.completeExceptionally(
          Status.UNAVAILABLE.withDescription("no longer the leader").asRuntimeException());
    }
  }

  ModelLeadership(CatalogHost self, ConsensusModel consensus) {
    this.self = self;
    this.consensus = consensus;
    this.process = self.process();
    this.term = consensus.term();
    this.work = new Signal(process);
    consensus.log().forEach(command -> CatalogChange.of(command).applyTo(state));
  }

  @Override
  public boolean holds() {
    return holds;
  }

  @Override
  public CatalogState state() {
    return state;
  }

  @Override
  public VoterSet roster() {
    return self.roster();
  }

  @Override
  public CompletableFuture<MessageLite> submit(Command.Builder draft) {
    Command command = draft.setTerm(term).build();
    CatalogChange change = CatalogChange.of(command);
    return inNextRound(
        () -> {
          consensus.append(command);
          return change.applyTo(state);
        });
  }

  @Override
  public CompletableFuture<Void> confirm() {
    return inNextRound(() -> true).thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Long> termOf(Address member) {
    boolean answers =
        consensus.members().stream()
            .anyMatch(it -> it.name.equals(member.host()) && consensus.areInTouch(self, it));
    return answers
        ? CompletableFuture.completedFuture(term)
        : CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException());
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Address> expected, List<Address> members) {
    return CompletableFuture.failedFuture(Status.UNIMPLEMENTED.asRuntimeException());
  }

  /** Goes on believing that it leads until it has been without its majority for a while. */
  void commitUntilDeposed() throws InterruptedException {
    Duration timeout = consensus.electionTimeout();
    for (long heard = process.nanos(); process.since(heard).compareTo(timeout) < 0; ) {
      work.await(HEARTBEAT);
      List<Pending<?>> round = List.copyOf(pending);
      process.sleep(Duration.ofNanos(process.random().nextLong(LONGEST_ROUND.toNanos())));
      if (consensus.term() == term && consensus.hasMajority(self)) {
        heard = process.nanos();
        pending.subList(0, round.size()).clear();
        round.forEach(Pending::complete);
      }
    }
    stepDown();
  }

  /**
   * What had reached a follower may be committed by the next leader, though its caller is refused.
   */
  private void stepDown() {
    holds = false;
    if (consensus.term() == term) {
      pending.subList(0, process.random().nextInt(pending.size() + 1)).forEach(Pending::takeEffect);
      consensus.resign(self);
    }
    pending.forEach(Pending::fail);
  }

  private <R> CompletableFuture<R> inNextRound(Supplier<R> effect) {
    var call = new Pending<>(effect, new CompletableFuture<>());
    if (holds) {
      pending.add(call);
      work.raise();
    } else {
      call.fail();
    }
    return call.reply;
  }
}
