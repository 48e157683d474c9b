package io.refloat.environment;

/** For a thread that a whole process needs, and that an application's full heap must not end. */
public final class EndlessLoop {
  private EndlessLoop() {}

  public static void repeat(Runnable round) {
    while (true) {
      untilDone(round);
    }
  }

  /** Runs {@code round} again for as long as it meets a full heap. */
  public static void untilDone(Runnable round) {
    while (true) {
      try {
        round.run();
        return;
      } catch (OutOfMemoryError passing) {
        Thread.onSpinWait(); // even to log it would take memory
      }
    }
  }
}
