package io.refloat.drill.chaos;

import io.refloat.drill.model.ModelFigures;
import java.util.List;
import java.util.Map;

/**
 * What a chaos drill did.
 *
 * @param operations the splits, merges, moves, alters, creates and drops that completed
 * @param unasked those that the cluster completed by itself, by kind
 * @param faultsDuring how many struck while a recovery, an operation or a takeover was under way
 * @param extrasChecked for each {@link Extra}, the answers that it checked or the faults it staged,
 *     and the trials of versions
 * @param notInjected the kinds of fault that this machine does not allow, each with the reason
 * @param excusedS the time in which the faults left too little to serve with
 * @param longestWaitS for the last shard at the end of a storm, with the bearable faults held
 * @param unsyncedWritesLost taken back by losses of power
 * @param disksRefused the corrupt disks that a node would not run on, and that had to be replaced
 */
record ChaosFigures(
    int faults,
    long operations,
    long operationsRolledBack,
    Map<String, Long> unasked,
    Map<String, Integer> faultsByKind,
    Map<String, Integer> faultsDuring,
    Reached reached,
    ModelFigures model,
    Map<String, Long> extrasChecked,
    List<String> notInjected,
    double excusedS,
    double longestWaitS,
    long unsyncedWritesLost,
    int disksRefused) {
  /**
   * How often the ways of recovering were taken, at the least, and how often a server died in the
   * middle of one. A clean run says nothing about a way that it never took.
   *
   * @param recoveries of servers that had shards
   * @param recoveriesUnsplit those with a log to split, of a server that splits nothing ahead
   * @param runsInherited that heirs opened where a dead server had written them
   * @param stretchesFetched of dead logs, that an heir got from another survivor
   * @param deathsInRounds of a server that had just said that it was splitting ahead
   * @param deathsInLoads of an heir that had just said that it was opening orphans
   */
  record Reached(
      long recoveries,
      long recoveriesUnsplit,
      long runsInherited,
      long stretchesFetched,
      int deathsInRounds,
      int deathsInLoads) {}
}
