package io.refloat.server.maintenance;

import io.refloat.server.hosting.HostingContext;
import io.refloat.server.wal.WalPosition;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the start of the log, as far as a recovery would find files or runs that cover it. */
public final class WalTrimmer {
  private static final Logger log = LoggerFactory.getLogger(WalTrimmer.class);

  private static final Duration TRIM_EVERY = Duration.ofSeconds(1);

  /** Fewer empty entries than this are not worth a call to storage. */
  private static final int EMPTY_ENTRIES_KEPT = 1000;

  private final Supplier<WalPosition> neededFrom;
  private final HostingContext host;
  private WalPosition trimmed = new WalPosition(0, 0);

  public WalTrimmer(Supplier<WalPosition> neededFrom, HostingContext host) {
    this.neededFrom = neededFrom;
    this.host = host;
  }

  public void trimUntilOver() throws InterruptedException {
    while (!host.lifetime().isOver()) {
      host.lifetime().environment().sleep(TRIM_EVERY);
      WalPosition needed = neededFrom.get();
      if (needed.offset() > trimmed.offset()
          || needed.entry() - trimmed.entry() >= EMPTY_ENTRIES_KEPT) {
        trim(needed);
      }
    }
  }

  private void trim(WalPosition needed) {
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
