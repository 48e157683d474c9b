package io.refloat.drill.witness;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.client.RefloatClient;
import io.refloat.client.ShardInfo;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.StraightTraffic;
import io.refloat.drill.stage.GatewayDetour;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.ServerLocation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Applies load and operations for a while, records what its clients sent and got, and checks that.
 * It causes no fault and is told of none, so it excuses no outage: run it on a machine that is not
 * hit, and heal the faults before it ends.
 */
public record WitnessDrill(
    List<Address> coordinators,
    List<Address> gateways,
    int shards,
    int writesPerSecond,
    Duration length)
    implements Drill {
  private static final Duration BETWEEN_OPERATIONS = Duration.ofMillis(500);
  private static final int SERVERS_TEMPTED = 8;

  /**
   * What the witness saw.
   *
   * @param operations the splits, merges, moves, alters, creates and drops that completed
   * @param straightRequests sent to the servers that had a shard at first, whatever became of them
   */
  public record Figures(
      long operations, long rolledBack, long straightRequests, double longestOutageS) {}

  @Override
  public Findings run(DrillRun run) throws Exception {
    Path history = run.newHistoryFile(Path.of(System.getProperty("java.io.tmpdir")));
    LoadPlan plan =
        LoadPlan.of(run.seed(), shards, writesPerSecond).withWritesPerRead(3).withNewTableName();
    try (var client = RefloatClient.connect(coordinators, DrillClients.OPTIONS);
        var network = new GrpcNetwork();
        var detour = new GatewayDetour(gateways);
        var load =
            Load.create(Environment.system(), detour.of(client), plan.withHistoryFile(history))) {
      List<RowRange> ranges = load.shards().stream().map(Load::rowsOf).toList();
      List<StraightTraffic> straight = tempt(load, network);
      load.startTraffic();
      load.startOperations(BETWEEN_OPERATIONS);
      run.pass(length, "recording");

      LoadReport report = run.verify(load);
      Duration longestOutage =
          report.outages(ranges).stream()
              .map(Outage::window)
              .map(window -> window.length())
              .max(Comparator.naturalOrder())
              .orElseThrow();
      return new Findings(
          report.acknowledgedWrites(),
          new Figures(
              report.operationsThat(TableCall.Ending.COMPLETED),
              report.operationsThat(TableCall.Ending.ROLLED_BACK),
              straight.stream().mapToLong(StraightTraffic::sent).sum(),
              seconds(longestOutage)));
    }
  }

  private static List<StraightTraffic> tempt(Load load, Network network) {
    return load.shards().stream()
        .map(ShardInfo::server)
        .filter(Objects::nonNull)
        .map(ServerLocation::getName)
        .distinct()
        .limit(SERVERS_TEMPTED)
        .map(server -> load.sendStraightTo(server, network))
        .toList();
  }
}
