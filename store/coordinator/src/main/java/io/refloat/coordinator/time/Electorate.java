package io.refloat.coordinator.time;

import static java.util.Comparator.reverseOrder;

import io.refloat.coordinator.state.TimeRecord;
import io.refloat.coordinator.time.Ballot.Tally;
import io.refloat.environment.clock.ClockLimits;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/** Says what a majority is: most of the recorded machines, not of those that happen to be heard. */
final class Electorate {
  /** No shutdown is this slow, so those that last longest do not become the majority. */
  private static final long MISSED_FOR_MICROS = ClockLimits.micros(Duration.ofDays(1));

  private final boolean trustsAnyMachines;
  private int machines;
  private long countedMicros;
  private Set<String> replaced = Set.of();

  /**
   * Takes up what earlier coordinators recorded.
   *
   * @param trustsAnyMachines an operator vouches for the clocks of those that are up
   */
  Electorate(TimeRecord record, boolean trustsAnyMachines) {
    this.trustsAnyMachines = trustsAnyMachines;
    machines = record.machines();
    countedMicros = record.countedMicros();
  }

  int machines() {
    return machines;
  }

  long countedMicros() {
    return countedMicros;
  }

  /** Takes in the machines that others may have replaced for good. */
  void replaced(Set<String> these) {
    replaced = these;
  }

  void count(Tally tally, long runningMicros) {
    if (tally.machines().size() >= machines) {
      machines = tally.machines().size();
      countedMicros = Math.max(countedMicros, runningMicros);
    }
  }

  /** Call it only while the machines that are left agree with the time. */
  void forgetTheMissing(Tally tally, long runningMicros) {
    if (runningMicros - countedMicros >= MISSED_FOR_MICROS) {
      machines = tally.machines().size();
      countedMicros = runningMicros;
    }
  }

  /** Never a minority. Half will do if the other half were replaced, and are switched off. */
  boolean isEnough(Consensus most, Tally tally) {
    int agreeing = most.backers();
    long gone = replaced.stream().filter(it -> !tally.machines().contains(it)).count();
    return trustsAnyMachines
        || 2 * agreeing > machines
        || (2 * agreeing == machines && agreeing > 1 && gone >= agreeing);
  }

  /**
   * The latest time that most machines' clocks have reached, which has passed unless most are
   * ahead. Two must show it, so that they would have to be wrong alike as well.
   */
  Optional<Long> reachedByMost(Tally tally, long toleranceMicros) {
    return tally.offsets().stream()
        .sorted(reverseOrder())
        .skip(machines / 2)
        .findFirst()
        .filter(
            time ->
                tally.offsets().stream()
                        .filter(it -> Math.abs(it - time) <= toleranceMicros)
                        .count()
                    > 1);
  }
}
