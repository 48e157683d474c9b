package io.refloat.coordinator.detection;

/**
 * What other nodes have said of one {@link DomainSilence}. Times are its rounds, and a question is
 * known by the round in which it was put. Guarded as its {@link DomainDetector} is.
 */
final class Inquiry {
  /** For so long after a question, one observer's word may yet be outweighed by another's. */
  static final int ROUNDS_FOR_ANSWERS = 3;

  private static final int ROUNDS_BETWEEN_QUESTIONS = 5;
  private static final int NEVER = Integer.MAX_VALUE;

  private int askedAt;

  /** When it began afresh after a dispute, or 0. Answers to earlier questions are out of date. */
  private int afreshAt;

  private int firstSeconded = NEVER;
  private int unanswered;
  private boolean isDisputed;

  void begin(int round) {
    askedAt = round;
  }

  /** Says whether a question is put now, since the last was disputed or got no answer. */
  boolean asksAgainIn(int round) {
    if (isSeconded() || round < askedAt + ROUNDS_BETWEEN_QUESTIONS) {
      return false;
    }
    askedAt = round;
    if (isDisputed) {
      isDisputed = false;
      afreshAt = round;
      firstSeconded = NEVER;
    } else {
      unanswered++;
    }
    return true;
  }

  int lastQuestion() {
    return askedAt;
  }

  /** How many questions went without an answer, so that other observers should have a turn. */
  int unanswered() {
    return unanswered;
  }

  boolean isOutOfDate(int question) {
    return question < afreshAt;
  }

  void seconded(int question) {
    firstSeconded = Math.min(firstSeconded, question);
  }

  /**
   * One answer outweighs the rest. But a cut does not reach everybody at once, so the first time it
   * only puts the question off. Returns whether it has done that.
   */
  boolean dispute() {
    isDisputed = true;
    return afreshAt == 0;
  }

  /** Whether a node elsewhere has found it silent too, and none has heard it. */
  boolean isSeconded() {
    return firstSeconded != NEVER && !isDisputed;
  }

  boolean allowsVerdictIn(int round) {
    return isSeconded() && round >= firstSeconded + ROUNDS_FOR_ANSWERS;
  }
}
