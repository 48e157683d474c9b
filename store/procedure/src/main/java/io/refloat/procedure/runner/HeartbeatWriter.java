package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes heartbeats while the core is in a long turn, such as the one that creates a large table. A
 * successor would have to take the same turn, and would be replaced in the middle of it too.
 */
final class HeartbeatWriter implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(HeartbeatWriter.class);

  private final Environment environment;
  private final GroupCommit<?> commits;
  private final Duration heartbeat;

  /** After this the core counts as hung, and is left to be replaced. */
  private final Duration longestTurn;

  private volatile boolean closed;

  HeartbeatWriter(Context<?, ?, ?> context, GroupCommit<?> commits) {
    this.environment = context.environment();
    this.commits = commits;
    this.heartbeat = context.settings().heartbeat();
    this.longestTurn = context.settings().timeouts().giveUp().multipliedBy(2);
    environment.startDedicated("procedure-pacemaker", this::run);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void run() {
    try {
      for (environment.sleep(heartbeat); !closed; environment.sleep(heartbeat)) {
        Duration turn = commits.sinceCoreAppended();
        Duration overdue =
            environment.stretched(heartbeat, LeaderLoop.MOST_STRETCH).plus(heartbeat);
        if (turn.compareTo(overdue) >= 0 && turn.compareTo(longestTurn) < 0) {
          commits.appendHeartbeat();
        }
      }
    } catch (InterruptedException | StorageException e) {
      log.debug("No more heartbeats on the core's behalf", e);
    }
  }
}
