package io.refloat.drill.stage;

import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Microseconds of processor time for each acknowledged write of the live load. They are those of
 * whole processes, so the load's reads, compilers, flushes and idle timers are all charged to it.
 *
 * @param clients the drill's own process, which also makes up and records the requests
 * @param control the coordinators and the catalog
 */
public record CpuPerWrite(double clients, double servers, double fileNodes, double control) {
  /** The result gives the cost from now until it is asked. No node may end in between. */
  public static Supplier<Optional<CpuPerWrite>> fromNow(Stage stage) {
    CpuTime before = CpuTime.of(stage.cluster());
    long writesBefore = stage.load().acknowledgedWrites();
    return () ->
        of(
            CpuTime.of(stage.cluster()).minus(before),
            stage.load().acknowledgedWrites() - writesBefore);
  }

  /** Nothing, if no write was acknowledged. */
  static Optional<CpuPerWrite> of(CpuTime spent, long writes) {
    if (writes == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new CpuPerWrite(
            micros(spent.client(), writes),
            micros(timeOf(spent, Role.SERVER), writes),
            micros(timeOf(spent, Role.FILE_NODE), writes),
            micros(timeOf(spent, Role.COORDINATOR, Role.CATALOG), writes)));
  }

  private static Duration timeOf(CpuTime spent, Role... roles) {
    return Stream.of(roles)
        .map(role -> spent.byRole().getOrDefault(role, Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static double micros(Duration time, long writes) {
    return Units.ratio(time.toNanos(), 1_000 * writes);
  }
}
