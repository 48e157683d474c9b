package io.refloat.protocol.paths;

/**
 * How many searches for another way a client may begin. To thousands of clients a busy or dead
 * server is silent all at once, and their pings and handshakes would keep the cluster busy. So
 * searches that find nothing soon become rare, and each that finds a way pays for several more.
 * Thread-safe. See journal/bugs/clients-searched-themselves-to-a-standstill.md.
 */
final class SearchBudget {
  private static final int TICKS_PER_SEARCH = 8;
  private static final int MOST_TICKS = 8 * TICKS_PER_SEARCH;

  private boolean applies;
  private int ticks = MOST_TICKS;

  /** Until then every search may begin: nodes are few, and the cluster waits for them. */
  synchronized void apply() {
    applies = true;
  }

  synchronized void tick() {
    ticks = Math.min(ticks + 1, MOST_TICKS);
  }

  synchronized boolean trySpend() {
    if (applies && ticks < TICKS_PER_SEARCH) {
      return false;
    }
    ticks -= applies ? TICKS_PER_SEARCH : 0;
    return true;
  }

  synchronized void found() {
    ticks = MOST_TICKS;
  }
}
