package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.errorprone.annotations.FormatMethod;
import io.refloat.client.Cell;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Two tables that begin on each machine, one with a limit on age. A thread of its own writes each
 * and reads it back, also amid faults, and throws at the first answer that breaks a promise.
 */
final class AgeingTables {
  static final Duration AGE = Duration.ofSeconds(15);

  private static final long SECOND = 1_000_000;
  private static final long SLACK = 5 * SECOND;

  /** Clocks that differ by less than this count as equal. */
  private static final long EARLY_SLACK = 2 * SECOND;

  private static final String ROW = "row";

  private final Simulation simulation;
  private final SimulatedNode truth;
  private final Machines machines;
  private final List<Watched> all = new ArrayList<>();
  private boolean stopped;

  /** The spells so far in which there was a cold start, or a suspension that nobody saw. */
  private long offMicros;

  private boolean isAmidFaults;
  private boolean wasSuspended;
  private long coldStartsBefore;

  /** Until then timestamps may be behind: after a suspension, or with most clocks away. */
  private long behindUntil;

  private record Written(String column, long sent, long acknowledged) {}

  AgeingTables(Simulation simulation, Machines machines) throws InterruptedException {
    this.simulation = simulation;
    this.machines = machines;
    truth = simulation.driver();
    truth.sleep(Duration.ofSeconds(5)); // until every server has joined
    for (Machine machine : machines.all) {
      all.add(new Watched("aged-" + machine, true, machine));
      all.add(new Watched("plain-" + machine, false, machine));
    }
    all.forEach(it -> truth.start("watch-" + it.name, it::watch));
  }

  /** Faults begin that may stop the whole cluster. */
  void allowForTimeOff(boolean withASuspension) {
    isAmidFaults = true;
    wasSuspended = withASuspension;
    coldStartsBefore = machines.mostColdStartsTold;
  }

  void endTimeOff(Duration length) {
    if (isAmidFaults && (wasSuspended || machines.mostColdStartsTold > coldStartsBefore)) {
      offMicros += length.toNanos() / 1_000;
      behindUntil = truth.wallMicros() + (wasSuspended ? 70 * SECOND : SLACK);
    }
    isAmidFaults = false;
  }

  void awaitService() throws InterruptedException {
    long healed = truth.wallMicros();
    simulation.await(
        "a write and a read of every table",
        Duration.ofSeconds(60),
        () -> all.stream().allMatch(it -> it.servedFrom > healed));
  }

  void stop() {
    stopped = true;
  }

  private boolean mayBeBehind(long sent) {
    return sent < behindUntil
        || (isAmidFaults && (wasSuspended || machines.mostColdStartsTold > coldStartsBefore));
  }

  @FormatMethod
  private static void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new AssertionError(format.formatted(arguments));
    }
  }

  private final class Watched {
    final String name;
    final boolean limitsAge;
    final Table table;
    final List<Written> written = new ArrayList<>();
    final Set<String> foundGone = new HashSet<>();
    long servedFrom;

    Watched(String name, boolean limitsAge, Machine first) {
      this.name = name;
      this.limitsAge = limitsAge;
      Family family = limitsAge ? Family.named("f").withMaxAge(AGE) : Family.named("f");
      var admin = machines.client.admin();
      admin.run(OperationRequest.createTable(name, List.of(family), List.of()));
      admin.run(OperationRequest.moveShard(name, copyFromUtf8(ROW), first.toString()));
      table = machines.client.table(name);
    }

    void watch() {
      try {
        for (int turn = 0; !stopped; turn++) {
          writeAndCheck(Integer.toString(turn));
          truth.sleep(Duration.ofMillis(simulation.random().nextInt(1_500)));
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }

    private void writeAndCheck(String column) {
      try {
        long sent = truth.wallMicros();
        table.write(RowChange.of(ROW).put("f", column, "v"));
        var put = new Written(column, sent, truth.wallMicros());
        written.add(put);
        Map<String, Long> stamps =
            table.get(ROW).map(Row::cells).orElse(List.of()).stream()
                .collect(
                    Collectors.toMap(it -> it.qualifier().toStringUtf8(), Cell::timestampMicros));
        written.forEach(it -> checkAge(it, stamps.containsKey(it.column()), put.acknowledged()));
        long stamp = stamps.getOrDefault(column, sent);
        long ahead = stamp - put.acknowledged();
        require(ahead <= SLACK, "%s: a stamp is %d ms ahead", name, ahead / 1_000);
        long behind = sent - stamp;
        require(
            behind <= SLACK || mayBeBehind(sent),
            "%s: a stamp is %d ms behind",
            name,
            behind / 1_000);
        servedFrom = sent;
      } catch (RefloatException timedOut) {
        require(isAmidFaults, "%s: %s", name, timedOut);
      }
    }

    private void checkAge(Written put, boolean isThere, long asked) {
      long limit = limitsAge ? AGE.toNanos() / 1_000 : Long.MAX_VALUE / 2;
      if (isThere) {
        require(!foundGone.contains(put.column()), "%s: %s is back", name, put.column());
        long late = asked - put.acknowledged() - limit;
        boolean isExcused = isAmidFaults && mayBeBehind(asked);
        require(
            late <= SLACK + offMicros || isExcused, "%s: a cell is %d ms late", name, late / 1_000);
      } else if (foundGone.add(put.column())) {
        long early = limit - (truth.wallMicros() - put.sent());
        require(early <= EARLY_SLACK, "%s: a cell is gone %d ms early", name, early / 1_000);
      }
    }
  }
}
