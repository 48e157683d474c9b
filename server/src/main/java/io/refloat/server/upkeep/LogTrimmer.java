package io.refloat.server.upkeep;

import io.refloat.server.hosting.Host;
import io.refloat.server.log.LogPosition;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the start of the log, as far as the coordinator has recorded files or runs that cover it.
 */
public final class LogTrimmer {
  private static final Logger log = LoggerFactory.getLogger(LogTrimmer.class);

  private static final Duration TRIM_EVERY = Duration.ofSeconds(1);

  /** Fewer empty entries than this are not worth a call to storage. */
  private static final int EMPTY_ENTRIES_KEPT = 1000;

  private final Supplier<LogPosition> neededFrom;
  private final Host host;
  private LogPosition trimmed = new LogPosition(0, 0);

  public LogTrimmer(Supplier<LogPosition> neededFrom, Host host) {
    this.neededFrom = neededFrom;
    this.host = host;
  }

  public void trimUntilOver() throws InterruptedException {
    while (!host.lifetime().isOver()) {
      host.lifetime().environment().sleep(TRIM_EVERY);
      LogPosition needed = neededFrom.get();
      if (needed.offset() > trimmed.offset()
          || needed.entry() - trimmed.entry() >= EMPTY_ENTRIES_KEPT) {
        trim(needed);
      }
    }
  }

  private void trim(LogPosition needed) {
    try {
      host.log().trim(needed);
      trimmed = needed;
    } catch (StorageException e) {
      if (e.reason() == StorageException.Reason.FENCED) {
        host.lifetime().end("its log is fenced");
      } else if (!host.lifetime().isOver()) {
        log.warn("Could not trim the log, and will try again: {}", e.getMessage());
      }
    }
  }
}
