package io.refloat.drill.rackloss;

import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.CatalogView;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Keeps asking the catalog how much lacks a copy, to show when repair was really at work. */
final class RepairWatch implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** The leader answers only when it has given up on any member that is silent. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Session session;
  private final List<Address> catalog;
  private final Queue<Reading> readings = new ConcurrentLinkedQueue<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  private record Reading(long nanos, long underReplicated) {}

  RepairWatch(Session session, List<Address> catalog) {
    this.session = session;
    this.catalog = catalog;
    timer.scheduleWithFixedDelay(this::ask, 0, EVERY.toMillis(), TimeUnit.MILLISECONDS);
  }

  List<Aftermath.Repair> since(long faultNanos) {
    return readings.stream()
        .filter(reading -> reading.nanos() >= faultNanos)
        .map(
            reading ->
                new Aftermath.Repair(
                    Units.seconds(Duration.ofNanos(reading.nanos() - faultNanos)),
                    reading.underReplicated()))
        .toList();
  }

  private void ask() {
    CatalogView.ask(session.network(), catalog, TIMEOUT)
        .map(view -> new Reading(session.load().now(), view.status().getUnderReplicated()))
        .ifPresent(readings::add);
  }

  @Override
  public void close() {
    timer.close();
  }
}
