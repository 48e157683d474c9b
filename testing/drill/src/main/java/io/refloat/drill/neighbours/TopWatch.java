package io.refloat.drill.neighbours;

import io.refloat.client.Admin;
import io.refloat.client.RefloatException;
import io.refloat.drill.load.Job;
import io.refloat.protocol.usage.Top;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Asks what {@code refloat top} does while a job runs, as an operator would. */
final class TopWatch {
  static final String CULPRIT = "culprit";

  private static final Duration EVERY = Duration.ofMillis(250);
  private static final Duration AS_BY_DEFAULT = Duration.ofSeconds(5);

  private final Admin admin;
  private final Job job;
  private final String table;
  private final long startNanos = System.nanoTime();
  private final Thread thread;
  private volatile @Nullable Double namedAfterS;

  /** To be made as the job begins, in {@code table}. */
  TopWatch(Admin admin, Job job, String table) {
    this.admin = admin;
    this.job = job;
    this.table = table;
    thread = Thread.ofVirtual().name("top").start(this::watch);
  }

  /** From when on every answer named the culprit first, or null if the last did not. */
  @Nullable Double stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
    return namedAfterS;
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(EVERY);
        look();
      }
    } catch (InterruptedException _) {
      // The job has ended.
    }
  }

  private void look() {
    try {
      if (!namesTheCulprit(admin.top(AS_BY_DEFAULT, 1))) {
        namedAfterS = null;
      } else if (namedAfterS == null) {
        namedAfterS = (double) Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1000;
      }
    } catch (RefloatException _) {
      // No answer names nobody, rightly or wrongly.
    }
  }

  private boolean namesTheCulprit(Top top) {
    return top.getCallersCount() > 0
        && top.getCallers(0).getCaller().equals(CULPRIT)
        && top.getTables(0).getTable().equals(table)
        && (!top.hasSlowness() || top.getSlowness().getSuspect().getCaller().equals(CULPRIT))
        && (job != Job.HOT_ROW
            || (top.getRowsCount() > 0 && top.getRows(0).getCaller().equals(CULPRIT)));
  }
}
