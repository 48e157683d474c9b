package io.refloat.drill.simulated;

/**
 * How often the ways of recovering were taken, and how often a server died in the middle of one. A
 * clean run says nothing about a way that it never took. A recovery may count under two heads.
 *
 * @param recoveriesFromRuns the dead servers whose shards needed runs that were split ahead
 * @param recoveriesUnsplit those that left their heirs edits, and had split nothing ahead
 * @param recoveriesThroughSplitters those of whose edits an heir got some from another survivor
 * @param deathsInRounds as the file of a round was being committed, or its manifest reported
 * @param deathsInLoads as an heir was reading a dead server's log or runs, to open its shards
 * @param quickVerdicts the times that a coordinator told servers of a lost rack or machine
 * @param handovers the shards that were closed with no last flush and no checkpoint
 * @param closingCheckpoints the files with which shards were closed
 */
public record Reached(
    long recoveriesFromRuns,
    long recoveriesUnsplit,
    long recoveriesThroughSplitters,
    long deathsInRounds,
    long deathsInLoads,
    long quickVerdicts,
    long handovers,
    long closingCheckpoints) {
  static final Reached NOTHING = new Reached(0, 0, 0, 0, 0, 0, 0, 0);

  Reached plus(Reached other) {
    return new Reached(
        recoveriesFromRuns + other.recoveriesFromRuns,
        recoveriesUnsplit + other.recoveriesUnsplit,
        recoveriesThroughSplitters + other.recoveriesThroughSplitters,
        deathsInRounds + other.deathsInRounds,
        deathsInLoads + other.deathsInLoads,
        quickVerdicts + other.quickVerdicts,
        handovers + other.handovers,
        closingCheckpoints + other.closingCheckpoints);
  }
}
