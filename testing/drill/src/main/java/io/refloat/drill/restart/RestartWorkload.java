package io.refloat.drill.restart;

import io.refloat.client.RefloatClient;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Violations;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.stage.Automatic;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.Churn;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** All that a coordinator must remember: the stand-ins, a busy table and a held one. */
final class RestartWorkload implements AutoCloseable {
  /** So that about half of the entries come from operations, and half from reports of files. */
  private static final int REPORTS_PER_ROUND = 16;

  final InProcessNetwork network = new InProcessNetwork();
  final Churn churn;
  final HeldTable held;

  private final RestartPlan plan;
  private final Violations violations;
  private final RefloatClient client;
  private final StandIns servers;

  RestartWorkload(DrillRun run, RestartPlan plan, List<Address> coordinators) {
    this.plan = plan;
    violations = run.violations();
    client =
        RefloatClient.connect(coordinators, DrillClients.OPTIONS, network, Environment.system());
    servers = StandIns.sharing(plan.servers(), coordinators, network);
    churn =
        new Churn(
            client.admin(),
            servers,
            plan.shards() - HeldTable.SHARDS,
            REPORTS_PER_ROUND,
            run.seed());
    held = new HeldTable(client.admin(), servers, run.seed());
  }

  /** Brings in the servers and makes the tables. Making the large one must depose nobody. */
  void found() throws InterruptedException {
    // The check compares the map with the servers, and needs both to stand still.
    Automatic.switchOff(client.admin());
    servers.join();
    Stage.await("the stand-ins are live", () -> liveServers() == plan.servers());
    held.createAndHold();
    long generation = client.admin().status().getGeneration();
    churn.createTable();
    if (client.admin().status().getGeneration() != generation) {
      violations.add("creating %,d shards deposed the coordinator".formatted(churn.shards()));
    }
  }

  /** Checks what the active coordinator remembers against what was acknowledged. */
  void check(String when) {
    Consumer<String> wrong = what -> violations.add(when + ", " + what);
    held.faultInQueue().ifPresent(wrong);
    if (liveServers() != plan.servers()) {
      wrong.accept("%d of %d servers are live".formatted(liveServers(), plan.servers()));
    }
    var shards = new ArrayList<>(client.admin().shards(Churn.TABLE));
    shards.addAll(held.shards());
    servers.disagreementWith(shards, churn.shards() + HeldTable.SHARDS).ifPresent(wrong);
    if (servers.evictions() > 0) {
      wrong.accept("%d servers have been evicted".formatted(servers.evictions()));
    }
  }

  /** Checks that no report of a file was lost, and that the queued operations can still run. */
  void windUp() {
    long recorded = servers.reportAll(1);
    if (recorded != servers.openShards()) {
      violations.add(
          "only %d of %d shards could report a flush".formatted(recorded, servers.openShards()));
    }
    held.release(violations);
  }

  @Override
  public void close() {
    servers.close();
    client.close();
  }

  private long liveServers() {
    return servers.liveIn(client.admin().status());
  }
}
