package io.refloat.coordinator.detection;

import static io.refloat.coordinator.detection.DomainDetector.LONGEST_STALL;
import static io.refloat.coordinator.detection.DomainDetector.ROUNDS_TO_GIVE_UP;

import java.util.NavigableMap;

/**
 * For how many rounds a rack or machine may be silent, by what silences have lately proved
 * harmless. Guarded as its {@link DomainDetector} is.
 */
final class SilenceLimits {
  private static final int ROUNDS_TO_SUSPECT = 2;

  /** Ten minutes, as shipped. */
  private static final int STALL_REMEMBERED = 300 * LONGEST_STALL;

  /** Limits are at least this many times the silences that have lately proved harmless. */
  private static final int TIMES_THE_NOISE = 3;

  /** For each round, so that a harmless silence counts half after ten seconds. */
  private static final double NOISE_KEPT = Math.pow(0.5, 1.0 / (5 * LONGEST_STALL));

  /** A minute, as shipped. */
  private static final int SUSPICION_REMEMBERED = 30 * LONGEST_STALL;

  private long round;

  /** Among hundreds of machines one has always just stalled, which says nothing about racks. */
  private double rackNoise;

  private double machineNoise;

  /** The rounds of silence until a domain is suspected, and until it is lost. */
  record Limit(int toSuspect, int toGiveUp) {}

  void nextRound() {
    round++;
    rackNoise *= NOISE_KEPT;
    machineNoise *= NOISE_KEPT;
  }

  /** Where stalls are {@code likely} just now, it is as long as noise can make it. */
  Limit of(FailureDomain domain, boolean likely) {
    double lately = domain.isRack() ? rackNoise : machineNoise;
    double stretch =
        likely ? TIMES_THE_NOISE : Math.max(1, TIMES_THE_NOISE * lately / ROUNDS_TO_GIVE_UP);
    int usual = Math.max((int) (ROUNDS_TO_GIVE_UP * stretch), ownLimitOf(domain));
    // A recovery needs no longer a head start for a longer limit, and machines stall in crowds.
    int toSuspect =
        domain.isRack() ? (int) (ROUNDS_TO_SUSPECT * stretch) : usual - Inquiry.ROUNDS_FOR_ANSWERS;
    // One that has raised a false alarm must outlast that, however often it flaps.
    return new Limit(toSuspect, usual + stallOf(domain));
  }

  /** What a rack has come back from, each of its machines has too. */
  void shareStalls(FailureDomain rack, FailureDomain machine) {
    machine.longestStall = Math.max(stallOf(machine), stallOf(rack));
    machine.stalledAt = Math.max(machine.stalledAt, rack.stalledAt);
  }

  void learnFromEndOf(DomainSilence silence) {
    FailureDomain domain = silence.domain;
    long lasted = round - silence.beganAt;
    boolean flaps =
        silence.hadVerdict || (stallOf(domain) > 0 && silence.rounds >= ROUNDS_TO_GIVE_UP);
    if (silence.isNearlySudden && !flaps) {
      int noise = Math.min(silence.rounds, ROUNDS_TO_GIVE_UP);
      machineNoise = Math.max(machineNoise, noise);
      rackNoise = Math.max(rackNoise, domain.isRack() ? noise : 0);
      if (silence.rounds >= ROUNDS_TO_SUSPECT) {
        harmlessSilencesOf(domain).put(round, noise);
      }
    } else if (silence.isSudden && lasted <= LONGEST_STALL) {
      domain.longestStall = Math.max(stallOf(domain), (int) lasted);
      domain.stalledAt = round;
    }
  }

  /**
   * One brief silence may be chance. A domain that keeps having them is on an unsteady host, or is
   * short of memory, and will have a longer one. So each but the longest adds to its own limit.
   */
  private int ownLimitOf(FailureDomain domain) {
    var silences =
        harmlessSilencesOf(domain).values().stream().mapToInt(it -> it).summaryStatistics();
    long repeated = silences.getCount() == 0 ? 0 : silences.getSum() - silences.getMax();
    return (int) Math.min(ROUNDS_TO_GIVE_UP + repeated, TIMES_THE_NOISE * ROUNDS_TO_GIVE_UP);
  }

  private NavigableMap<Long, Integer> harmlessSilencesOf(FailureDomain domain) {
    domain.harmlessSilences.headMap(round - SUSPICION_REMEMBERED).clear();
    return domain.harmlessSilences;
  }

  private int stallOf(FailureDomain domain) {
    return round - domain.stalledAt < STALL_REMEMBERED ? domain.longestStall : 0;
  }
}
