package io.refloat.drill.restart;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Violations;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.admin.ShardLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** All that a coordinator must remember: the stand-ins, a busy table and a held one. */
final class Estate implements AutoCloseable {
  final Shortcut network = new Shortcut();
  final Churn churn;
  final HeldTable held;

  private final RestartPlan plan;
  private final Violations violations;
  private final RefloatClient client;
  private final StandIns servers;

  Estate(DrillRun run, RestartPlan plan, List<Address> coordinators) {
    this.plan = plan;
    violations = run.violations();
    client =
        RefloatClient.connect(coordinators, ClientOptions.DEFAULT, network, Environment.system());
    servers = new StandIns(plan.servers(), coordinators, network);
    churn = new Churn(client.admin(), servers, plan.shards() - HeldTable.SHARDS, run.seed());
    held = new HeldTable(client.admin(), servers, run.seed());
  }

  /** Brings in the servers and makes the tables. Making the large one must depose nobody. */
  void found() throws InterruptedException {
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
    int due = churn.shards() + HeldTable.SHARDS;
    long served =
        shards.stream()
            .filter(it -> it.state() == ShardLocation.State.OPEN && servers.host(it))
            .count();
    if (shards.size() != due || served != due || servers.openShards() != due) {
      wrong.accept(
          "of %d shards the map has %d, servers have %d, and the two agree on %d"
              .formatted(due, shards.size(), servers.openShards(), served));
    }
  }

  /** Checks that no report of a file was lost, and that the queued operations can still run. */
  void windUp() {
    long recorded = servers.reportAll();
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
    return client.admin().status().getServersList().stream()
        .filter(server -> server.getState() == ServerStatus.State.LIVE)
        .count();
  }
}
