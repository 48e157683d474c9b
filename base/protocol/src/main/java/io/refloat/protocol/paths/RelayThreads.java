package io.refloat.protocol.paths;

import io.refloat.protocol.fairness.PerCallerQueue;

/**
 * Bounds one kind of work that a relay does for others, each piece on a thread of its own. When
 * there is no room, the caller who has the most makes way.
 */
final class RelayThreads {
  static final int MOST = 256;

  private final String name;
  private final PeerPaths paths;

  /** What stops each piece. Guarded by this. */
  private final PerCallerQueue<String, Runnable> running = new PerCallerQueue<>();

  RelayThreads(String name, PeerPaths paths) {
    this.name = name;
    this.paths = paths;
  }

  /** Returns false, and starts nothing, if it is full and nobody has more than the caller. */
  boolean tryStart(String caller, Runnable work, Runnable stop) {
    Runnable makeWay = () -> {};
    synchronized (this) {
      if (running.size() >= MOST) {
        if (running.most() <= running.countOf(caller) + 1) {
          return false;
        }
        makeWay = running.evict();
      }
      running.add(caller, stop);
    }
    makeWay.run();
    paths.start(
        name,
        () -> {
          try {
            work.run();
          } finally {
            leave(caller, stop);
          }
        });
    return true;
  }

  synchronized int size() {
    return running.size();
  }

  private synchronized void leave(String caller, Runnable stop) {
    running.remove(caller, stop);
  }
}
