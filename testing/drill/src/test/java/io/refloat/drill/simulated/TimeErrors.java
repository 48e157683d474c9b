package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.stream.Collectors.toMap;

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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads a table with a limit on age on each machine, and keeps the worst errors. */
final class TimeErrors {
  private static final Logger log = LoggerFactory.getLogger(TimeErrors.class);

  private static final long AGE_MILLIS = AgeingTables.AGE.toMillis();

  /**
   * Errors are in milliseconds: of expiry, early and late, and of timestamps, ahead and behind.
   *
   * @param turns how often a write and a read were both answered
   */
  record Worst(
      int machines,
      long cellsBack,
      long early,
      long late,
      long ahead,
      long behind,
      long turns,
      long coldStarts) {}

  private record Put(String column, long sent, long acknowledged) {}

  private final Map<String, Long> worst = new HashMap<>();
  private final Map<String, Long> servedFrom = new HashMap<>();
  private long cellsBack;
  private long turns;
  private long coldStarts;

  Worst worst() {
    return new Worst(
        servedFrom.size(),
        cellsBack,
        worst.getOrDefault("early", 0L),
        worst.getOrDefault("late", 0L),
        worst.getOrDefault("ahead", 0L),
        worst.getOrDefault("behind", 0L),
        turns,
        coldStarts);
  }

  void watch(Simulation simulation, Machines machines) throws InterruptedException {
    SimulatedNode truth = simulation.driver();
    truth.sleep(Duration.ofSeconds(5)); // until every server has joined
    var admin = machines.client.admin();
    for (Machine machine : machines.all) {
      String name = machine.toString();
      var family = Family.named("f").withMaxAge(AgeingTables.AGE);
      admin.run(OperationRequest.createTable(name, List.of(family), List.of()));
      admin.run(OperationRequest.moveShard(name, copyFromUtf8("row"), name));
      servedFrom.put(name, 0L);
      truth.start("watch-" + name, new Watched(name, simulation, machines)::turn);
    }
  }

  void awaitService(Simulation simulation) throws InterruptedException {
    long healed = simulation.driver().wallMicros() / 1_000;
    simulation.await(
        "a write and a read of every table",
        Duration.ofSeconds(60),
        () -> servedFrom.values().stream().allMatch(it -> it > healed));
  }

  private final class Watched {
    final String name;
    final Simulation simulation;
    final Machines machines;
    final List<Put> puts = new ArrayList<>();
    final Set<String> gone = new HashSet<>();
    int columns;

    Watched(String name, Simulation simulation, Machines machines) {
      this.name = name;
      this.simulation = simulation;
      this.machines = machines;
    }

    void turn() {
      try {
        writeAndRead(machines.client.table(name), Integer.toString(columns++));
      } catch (RefloatException e) {
        log.info("{} was not served: {}", name, e.getMessage());
      }
      simulation.driver().after(Duration.ofMillis(700), this::turn);
    }

    private void writeAndRead(Table table, String column) {
      long sent = now();
      table.write(RowChange.of("row").put("f", column, "v"));
      long asked = now();
      puts.add(new Put(column, sent, asked));
      Map<String, Long> stamps =
          table.get("row").map(Row::cells).orElse(List.of()).stream()
              .collect(toMap(it -> it.qualifier().toStringUtf8(), Cell::timestampMicros));
      for (Put put : puts) {
        if (stamps.containsKey(put.column())) {
          cellsBack += gone.remove(put.column()) ? 1 : 0;
          note("late", asked - put.acknowledged() - AGE_MILLIS);
        } else if (gone.add(put.column())) {
          note("early", AGE_MILLIS - (now() - put.sent()));
        }
      }
      long stamp = stamps.getOrDefault(column, sent * 1_000) / 1_000;
      note("ahead", stamp - asked);
      note("behind", sent - stamp);
      servedFrom.put(name, sent);
      turns++;
      coldStarts = machines.mostColdStartsTold - 1;
    }

    private void note(String kind, long millis) {
      if (millis / 1_000 > worst.getOrDefault(kind, 0L) / 1_000) {
        log.info("At {}: {} is {} ms {}", simulation.elapsed(), name, millis, kind);
      }
      worst.merge(kind, Math.max(millis, 0), Math::max);
    }

    private long now() {
      return simulation.driver().wallMicros() / 1_000;
    }
  }
}
