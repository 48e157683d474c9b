package io.refloat.fileservice.catalog.raft;

import io.grpc.Status;
import java.util.random.RandomGenerator;

/**
 * Lets a voter refuse every candidate that stood before some member's rejoin, whatever its term.
 * Such a one may hold a vote which that member has forgotten, and which nobody could tell it of.
 *
 * <p>A candidate learns the nonce from the reply to its trial vote, and must show it for the real
 * one ({@link Candidacy}). It changes with each rejoin that raises our term, and with each run of
 * Ratis. {@code src/test/spin/rejoin.pml} is the model. Thread-safe.
 */
final class VoteNonce {
  /** What a candidate of an older build shows, which must still be electable in an upgrade. */
  static final long NONE = 0;

  private long current;
  private long lastRejoin = NONE;

  VoteNonce(RandomGenerator random) {
    this.current = random.nextLong(1, Long.MAX_VALUE / 2);
  }

  synchronized long current() {
    return current;
  }

  /** Once for each rejoin, so that a member that tries again and again spoils one election. */
  synchronized void renewFor(long rejoin) {
    if (rejoin == NONE || rejoin != lastRejoin) {
      lastRejoin = rejoin;
      current++;
    }
  }

  synchronized void require(long shown) {
    if (shown != NONE && shown != current) {
      throw Status.ABORTED
          .withDescription("a member has rejoined since this election began")
          .asRuntimeException();
    }
  }
}
