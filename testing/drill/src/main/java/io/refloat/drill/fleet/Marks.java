package io.refloat.drill.fleet;

import io.refloat.drill.WaitTimes;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.EndLogsRequest;
import io.refloat.protocol.files.FenceRequest;
import java.time.Duration;
import java.util.concurrent.Phaser;

/** Times the command that marks a log, which is the catalog's part of a fence, until closed. */
final class Marks implements AutoCloseable {
  private static final Duration EVERY = Duration.ofMillis(20);

  /** It is logged like any other, and changes nothing. */
  private static final EndLogsRequest OF_NO_LOG =
      EndLogsRequest.newBuilder()
          .addParts(
              EndLogsRequest.Part.newBuilder()
                  .setFence(FenceRequest.newBuilder().setPath("none").setMustExist(true)))
          .build();

  private final Environment environment = Environment.system();
  private final CatalogClient catalog;
  private final WaitTimes waits = new WaitTimes();
  private final Phaser unanswered = new Phaser(1);
  private volatile boolean closed;

  Marks(CatalogClient catalog) {
    this.catalog = catalog;
    next();
  }

  /** Ends them, and waits for the last answer. */
  WaitTimes.Summary finish() {
    close();
    unanswered.arriveAndAwaitAdvance();
    return waits.summary();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void next() {
    if (!closed) {
      unanswered.register();
      environment.start("mark", this::mark);
      environment.after(EVERY, this::next);
    }
  }

  private void mark() {
    try {
      long start = environment.nanos();
      catalog.call(CatalogGrpc.getEndLogsMethod(), OF_NO_LOG, FleetCluster.PATIENCE);
      waits.record(environment.since(start));
    } finally {
      unanswered.arriveAndDeregister();
    }
  }
}
