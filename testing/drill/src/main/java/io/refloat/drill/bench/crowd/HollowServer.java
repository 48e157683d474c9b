package io.refloat.drill.bench.crowd;

import io.refloat.drill.Violations;
import io.refloat.drill.WaitTimes;
import io.refloat.environment.Environment;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageProbe;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Asks of the file service what a storage server does, through a real client of its own: it appends
 * to a log, replaces a file at the pace of splitting ahead, and probes the catalog.
 */
final class HollowServer implements AutoCloseable {
  private static final Duration APPEND_EVERY = Duration.ofMillis(250);
  private static final Duration FILE_EVERY = Duration.ofSeconds(5);

  private final Environment environment = Environment.system();
  private final long incarnation;
  private final Violations violations;
  private final FileService storage;
  private final LogWriter log;
  private final StorageProbe probe;
  private volatile long acknowledged;
  private volatile boolean stopped;

  /** How long each append takes goes to what {@code appends} then gives. */
  HollowServer(
      long incarnation, List<Address> catalog, Supplier<WaitTimes> appends, Violations violations) {
    this.incarnation = incarnation;
    this.violations = violations;
    this.storage = FileService.connect(catalog);
    this.log = storage.createLog(logPath());
    this.probe = new StorageProbe(storage, environment);
    repeat(APPEND_EVERY, _ -> append(appends));
    repeat(FILE_EVERY, this::replaceFile);
  }

  StoragePath logPath() {
    return new StoragePath(StorageLayout.serverLog(incarnation));
  }

  long acknowledged() {
    return acknowledged;
  }

  /** Asks nothing more, and leaves its log open. */
  void stop() {
    stopped = true;
    probe.close();
  }

  @Override
  public void close() {
    stop();
    storage.close();
  }

  private void append(Supplier<WaitTimes> times) {
    long start = environment.nanos();
    acknowledged = log.append(new byte[100]).join() + 1;
    times.get().record(start, environment.nanos());
  }

  private void replaceFile(long round) {
    try (FileWriter file = storage.createFile(filePath(round))) {
      file.write(ByteBuffer.allocate(100));
      file.commit();
    }
    if (round > 0) {
      storage.delete(filePath(round - 1));
    }
  }

  private StoragePath filePath(long round) {
    return new StoragePath(StorageLayout.sortedFile(incarnation, round));
  }

  private void repeat(Duration pause, LongConsumer chore) {
    environment.start(
        "server " + incarnation,
        () -> {
          try {
            environment.sleep(Duration.ofNanos(environment.random().nextLong(pause.toNanos())));
            for (long round = 0; !stopped; round++, environment.sleep(pause)) {
              chore.accept(round);
            }
          } catch (InterruptedException | RuntimeException e) {
            if (!stopped) {
              violations.add("healthy server " + incarnation + " lost its storage", e);
            }
          }
        });
  }
}
