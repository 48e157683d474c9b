package io.refloat.hdfs;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.LeaseLimit;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a limit on leases that is lowered under a running process. Its logs are then closed while
 * their writers live, since the NameNode cuts only those that are open, and no more are begun until
 * the limit is back: journal/bugs/hdfs-cuts-a-log-whose-lease-ends.md.
 */
final class LeaseWatch {
  private static final Logger log = LoggerFactory.getLogger(LeaseWatch.class);

  /** A NameNode must restart to take a new limit, and then gives every lease all of it anew. */
  private static final Duration EVERY = Duration.ofMinutes(1);

  private final LeaseLimit limit;
  private final Environment environment;
  private final Runnable closeLogs;
  private volatile @Nullable String refusal;

  LeaseWatch(LeaseLimit limit, Environment environment, Runnable closeLogs) {
    this.limit = limit;
    this.environment = environment;
    this.closeLogs = closeLogs;
  }

  void requireLimitKept() throws IOException {
    String why = refusal;
    if (why != null) {
      throw new IOException(why);
    }
  }

  void watchUntilInterrupted() {
    try {
      while (true) {
        environment.sleep(EVERY);
        look();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void look() {
    try {
      if (limit.confirm()) {
        refusal = null;
      }
    } catch (LeaseLimit.TooLow e) {
      log.error("Writing no log, because {}", e.getMessage());
      refusal = e.getMessage();
      closeLogs.run();
    } catch (IOException e) {
      log.debug("Cannot ask for the limit on leases", e);
    }
  }
}
