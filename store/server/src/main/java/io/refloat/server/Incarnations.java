package io.refloat.server;

import io.refloat.environment.Backoff;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.JoinReply;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins the cluster, and joins it again each time that an incarnation ends. */
final class Incarnations {
  private static final Logger log = LoggerFactory.getLogger(Incarnations.class);

  private static final Backoff BETWEEN_TRIES =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(5));

  private final ProcessContext process;
  private final Environment environment;
  private final Timeouts timeouts;
  private final String name;
  private volatile @Nullable Incarnation current;
  private volatile long lastEnded;
  private volatile long lastEndedByBug;
  private volatile boolean stopped;

  Incarnations(ProcessContext process) {
    this.process = process;
    this.environment = process.environment();
    this.timeouts = process.settings().timeouts();
    this.name = process.settings().identity().name();
  }

  /** The incarnation that is alive, or null while the server is joining. */
  @Nullable Incarnation current() {
    Incarnation latest = current;
    return latest == null || latest.lifetime().isOver() ? null : latest;
  }

  /** Whether {@code number} is the last incarnation that this process had and gave up. */
  boolean hasResigned(long number) {
    Incarnation latest = current;
    return (latest != null && latest.number() == number && latest.lifetime().isOver())
        || (number != 0 && number == lastEnded);
  }

  /** Whether an incarnation that {@link #hasResigned} did so because of an internal error. */
  boolean hasEndedByBug(long number) {
    Incarnation latest = current;
    return (latest != null && latest.number() == number && latest.lifetime().hasEndedByBug())
        || (number != 0 && number == lastEndedByBug);
  }

  /** Runs until it has been stopped and its thread interrupted. */
  void run(Address address) {
    try {
      for (int shortLives = 0; !stopped; ) {
        long number = join(address);
        long bornNanos = environment.nanos();
        liveAs(number);
        // Each incarnation costs the cluster a recovery, so those that end soon come ever slower.
        shortLives =
            environment.since(bornNanos).compareTo(timeouts.giveUp()) < 0 ? shortLives + 1 : 0;
        environment.sleep(BETWEEN_TRIES.after(shortLives, environment.random()));
        awaitStorage();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void stop() {
    stopped = true;
    Incarnation latest = current;
    if (latest != null) {
      latest.lifetime().end("the server is stopping");
    }
  }

  /** Whatever ended the last incarnation may end the next, for as long as the trouble lasts. */
  private void awaitStorage() throws InterruptedException {
    for (int attempt = 1; !stopped; attempt++) {
      Optional<String> failure = WalWriteCheck.run(process, lastEnded, attempt);
      if (failure.isEmpty()) {
        return;
      }
      if (Integer.bitCount(attempt) == 1) {
        log.warn("{} will join again once it can write a log: {}", name, failure.get());
      }
      environment.sleep(BETWEEN_TRIES.after(attempt, environment.random()));
    }
  }

  private long join(Address address) throws InterruptedException {
    ServerSettings settings = process.settings();
    JoinRequest request =
        JoinRequest.newBuilder()
            .setName(name)
            .setRack(settings.identity().rack())
            .setAddress(address.toString())
            .setToken(environment.random().nextLong())
            .setAfterIncarnation(lastEnded)
            .setAfterInternalError(hasEndedByBug(lastEnded))
            .build();
    for (int failures = 1; ; failures++) {
      long sentNanos = environment.nanos();
      long sentMicros = ProcessClocks.monotonicMicros(environment);
      try {
        // First, so that no coordinator of another cluster than its storage's can take it in.
        process.network().bindTo(process.storage().clusterId());
        Supplier<JoinRequest> timed =
            () -> request.toBuilder().setClock(process.clock().report()).build();
        JoinReply reply =
            timeouts
                .forARecord()
                .call(
                    environment,
                    timeout ->
                        process
                            .coordinator()
                            .callAfresh(MembershipGrpc.getJoinMethod(), timed, timeout))
                .get();
        process.witnesses().told(sentMicros, reply.getTime());
        process.network().version().learn(new ClusterVersion(reply.getClusterVersion()));
        process.rules().learn(reply.getRules());
        return reply.getIncarnation();
      } catch (ExecutionException | StorageException e) {
        if (Integer.bitCount(failures) == 1) {
          log.warn("{} could not join, and will keep trying: {}", name, e.getMessage());
        }
        if (environment.since(sentNanos).compareTo(timeouts.call()) < 0) {
          environment.sleep(BETWEEN_TRIES.after(failures, environment.random()));
        }
      }
    }
  }

  /** A log has one writer ever, so an incarnation gets one try at creating its own. */
  private void liveAs(long number) throws InterruptedException {
    try {
      LogWriter writer =
          process.storage().createLog(new StoragePath(StorageLayout.serverLog(number)));
      var incarnation = new Incarnation(number, writer, process);
      current = incarnation;
      log.info("{} has joined as incarnation {}", name, number);
      incarnation.live();
      if (incarnation.lifetime().hasEndedByBug()) {
        lastEndedByBug = number;
      }
    } catch (StorageException e) {
      log.warn("{} could not create the log of incarnation {}: {}", name, number, e.getMessage());
    } finally {
      lastEnded = number;
      current = null;
    }
  }
}
