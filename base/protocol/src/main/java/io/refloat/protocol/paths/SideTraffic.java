package io.refloat.protocol.paths;

/**
 * What a path knows of the connections to its peer that are not its own. Their silence is a reason
 * to ping, but their answers prove nothing of the path. Safe to use from any thread.
 */
public final class SideTraffic {
  private volatile boolean asked;
  private volatile boolean answered;

  /** Something has been sent, to which an answer may be due. */
  public void noteAsked() {
    // Reading first spares a busy connection a write that other threads would have to see.
    if (!asked) {
      asked = true;
    }
  }

  public void noteAnswered() {
    if (!answered) {
      answered = true;
    }
  }

  /** Whether something is unanswered, and nothing has come since this was last asked. */
  boolean takeSilent() {
    if (answered) {
      answered = false;
      asked = false;
    }
    return asked;
  }

  /** The peer has been heard by the path, so a silence on the side is no fault of the way. */
  void excuse() {
    asked = false;
  }
}
