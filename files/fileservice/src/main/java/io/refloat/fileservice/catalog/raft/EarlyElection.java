package io.refloat.fileservice.catalog.raft;

import io.refloat.fileservice.catalog.disk.RaftPosition;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that is said to be silent, without waiting for the election timeout. The hint
 * alone does nothing: each follower calls the leader, and any word from it ends the doubt. The
 * election is Raft's own, with its trial vote, so a majority must be in doubt. Thread-safe.
 */
final class EarlyElection {
  private static final Logger log = LoggerFactory.getLogger(EarlyElection.class);

  /** A turn is 25 ms, and longer while the members have been slow. */
  private static final int TURNS_IN_A_TIMEOUT = 10;

  private final RaftPeers peers;
  private final LongSupplier term;
  private final Runnable stand;
  private final AtomicReference<@Nullable Doubt> doubt = new AtomicReference<>();

  /** The member stands after {@code turns}. */
  private record Doubt(Address leader, long term, long sinceNanos, AtomicInteger turns) {}

  EarlyElection(RaftPeers peers, LongSupplier term, Runnable stand) {
    this.peers = peers;
    this.term = term;
    this.stand = stand;
  }

  /** For a follower of {@code leader}, whose log ends at {@code last}. Never blocks. */
  void suspect(Address leader, RaftPosition last) {
    // One more turn than voters wait, since they may have had the hint later.
    var fresh =
        new Doubt(leader, term.getAsLong(), peers.environment().nanos(), new AtomicInteger(2));
    if (doubt.compareAndSet(null, fresh)) {
      peers.environment().start("early election", () -> run(fresh, last));
    }
  }

  /** Another member is standing, and has our vote. */
  void voted() {
    Doubt now = doubt.get();
    if (now != null) {
      now.turns.addAndGet(TURNS_IN_A_TIMEOUT);
    }
  }

  void heardLeader() {
    doubt.set(null);
  }

  /**
   * Whether the leader has left our call unanswered for a turn, so that another may have our vote.
   */
  boolean hasGivenUpOnLeader() {
    return leaderGivenUp().isPresent();
  }

  Optional<Address> leaderGivenUp() {
    return Optional.ofNullable(doubt.get())
        .filter(now -> holds(now) && !untilGivenUp(now).isPositive())
        .map(Doubt::leader);
  }

  /** Returns once the leader has had its turn to answer. */
  void awaitEndOfDoubt() throws InterruptedException {
    Doubt now = doubt.get();
    Duration left = now == null ? Duration.ZERO : untilGivenUp(now);
    if (left.isPositive()) {
      peers.environment().sleep(left);
    }
  }

  private Duration untilGivenUp(Doubt now) {
    return turn().minus(peers.environment().since(now.sinceNanos));
  }

  /**
   * Members stand four turns apart, those with the longest logs first, so that they split no vote.
   */
  private void run(Doubt own, RaftPosition last) {
    peers.term(own.leader).thenRun(() -> doubt.compareAndSet(own, null));

    for (Address other : peers.others()) {
      peers
          .logEndOf(other)
          .thenAccept(theirs -> own.turns.addAndGet(comesFirst(other, theirs, last) ? 4 : 0));
    }
    try {
      for (int turns = 0; turns < own.turns.get() && holds(own); turns++) {
        peers.environment().sleep(turn());
      }
      if (holds(own)) {
        log.info("{} stands for election, since {} has fallen silent", peers.self(), own.leader);
        stand.run();
        peers.environment().sleep(turn().multipliedBy(2));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      doubt.compareAndSet(own, null);
    }
  }

  private boolean comesFirst(Address other, RaftPosition theirs, RaftPosition ours) {
    return theirs.equals(ours)
        ? other.toString().compareTo(peers.self().toString()) < 0
        : ours.isBehind(theirs);
  }

  private boolean holds(Doubt own) {
    return own.equals(doubt.get()) && own.term == term.getAsLong();
  }

  private Duration turn() {
    return peers.electionTimeout().current().dividedBy(TURNS_IN_A_TIMEOUT);
  }
}
