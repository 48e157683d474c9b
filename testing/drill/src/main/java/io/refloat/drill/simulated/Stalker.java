package io.refloat.drill.simulated;

import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Strikes a server at the very call with which it splits its log ahead, or loads what a dead one
 * left. A fault that falls at a random time may do so too, but nobody could say that it had.
 */
final class Stalker {
  private static final int MOST_OF_EACH = 2;

  /** There are rounds all the time, so without a wait every strike would fall on the first few. */
  private static final Duration LONGEST_WAIT_FOR_A_ROUND = Duration.ofSeconds(12);

  /** A load makes several reads, and any of them should be met. */
  private static final int READS_PER_STRIKE = 8;

  private final SimulatedStore store;
  private final Mischief mischief;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private int roundsLeft;
  private int loadsLeft;
  private long nextRoundNanos;
  private int deathsInRounds;
  private int deathsInLoads;

  /** Begins to watch, which goes on for as long as {@code mischief} does. */
  Stalker(SimulatedStore store, Mischief mischief) {
    this.store = store;
    this.mischief = mischief;
    driver = store.simulation.driver();
    random = store.simulation.random();
    roundsLeft = random.nextInt(MOST_OF_EACH + 1);
    loadsLeft = random.nextInt(MOST_OF_EACH + 1);
    waitForALaterRound();
    for (Member<?> server : store.servers) {
      server.tripwire = (call, name) -> strikesAt(server, call, name);
    }
    store.wiretap.onManifest(host -> strikesInRound(store.server(host)));
  }

  Reached reached() {
    return store
        .wiretap
        .recoveries()
        .plus(new Reached(0, 0, 0, deathsInRounds, deathsInLoads, 0, 0, 0));
  }

  private boolean strikesAt(Member<?> server, Faults.Call call, String name) {
    boolean ahead = name.startsWith(StorageLayout.AHEAD_FILES);
    return switch (call) {
      case COMMIT_FILE -> ahead && strikesInRound(server);
      case READ_FILE -> ahead && strikesInLoad(server);
      case READ_LOG -> strikesInLoad(server);
      default -> false;
    };
  }

  private boolean strikesInRound(Member<?> server) {
    if (roundsLeft == 0
        || driver.nanos() - nextRoundNanos < 0
        || !canStrike(server)
        || random.nextBoolean()) {
      return false;
    }
    roundsLeft--;
    waitForALaterRound();
    deathsInRounds += mischief.fell(server) ? 1 : 0;
    return true;
  }

  private boolean strikesInLoad(Member<?> server) {
    if (loadsLeft == 0
        || !store.wiretap.isInheriting(server.host)
        || !canStrike(server)
        || random.nextInt(READS_PER_STRIKE) > 0) {
      return false;
    }
    loadsLeft--;
    deathsInLoads += mischief.fell(server) ? 1 : 0;
    return true;
  }

  private boolean canStrike(Member<?> server) {
    return !mischief.isOver() && server.running().isPresent();
  }

  private void waitForALaterRound() {
    nextRoundNanos = driver.nanos() + random.nextLong(LONGEST_WAIT_FOR_A_ROUND.toNanos());
  }
}
