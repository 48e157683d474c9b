package io.refloat.server.hosting;

import io.refloat.environment.Signal;
import io.refloat.server.life.Lifetime;
import io.refloat.server.life.ServerClock;
import io.refloat.server.log.WriteAheadLog;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all the shards of one incarnation share.
 *
 * @param flushWanted raised when a command begins to wait for a flush
 * @param flushesObeyed counts the commands to flush that are done
 * @param filesBegun numbers the files, so that not even a second try at an open repeats a name
 */
public record Host(
    Lifetime lifetime,
    ServerClock clock,
    WriteAheadLog log,
    FileReports reports,
    Signal flushWanted,
    AtomicLong flushesObeyed,
    AtomicLong filesBegun) {
  public Host(Lifetime lifetime, ServerClock clock, WriteAheadLog log, FileReports reports) {
    this(
        lifetime,
        clock,
        log,
        reports,
        new Signal(lifetime.environment()),
        new AtomicLong(),
        new AtomicLong());
  }
}
