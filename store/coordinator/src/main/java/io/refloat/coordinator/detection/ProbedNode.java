package io.refloat.coordinator.detection;

/** How one node has answered the {@link DomainDetector}'s probes. */
final class ProbedNode {
  final WatchedNode node;
  private boolean everHeard;
  private boolean isAwaited;
  private boolean isHeard;
  private int missedRounds;

  ProbedNode(WatchedNode node) {
    this.node = node;
  }

  void probed() {
    isAwaited = true;
  }

  void echoed() {
    everHeard = true;
    isHeard = true;
    isAwaited = false;
    missedRounds = 0;
  }

  void endRound() {
    isHeard = false;
    missedRounds += isAwaited && missedRounds < Integer.MAX_VALUE ? 1 : 0;
  }

  /** One that never was may be behind a firewall that drops probes, and so is never blamed. */
  boolean wasEverHeard() {
    return everHeard;
  }

  /** Whether an echo has come in this round, though perhaps that of an earlier probe. */
  boolean isHeard() {
    return isHeard;
  }

  /** Whether no echo has come since it was last probed. */
  boolean isAwaited() {
    return isAwaited;
  }

  /** One that has long been away casts no doubt on its neighbours. */
  boolean isPresent() {
    return answeredWithin(DomainDetector.ROUNDS_TO_DISMISS);
  }

  /** Whether it used to answer, and has been awaited for at most so many whole rounds. */
  boolean answeredWithin(int rounds) {
    return everHeard && missedRounds <= rounds;
  }
}
