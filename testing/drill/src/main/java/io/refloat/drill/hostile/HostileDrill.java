package io.refloat.drill.hostile;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Workers;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.stage.Stage;
import io.refloat.environment.Environment;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One attack after another, each for {@code length}, beside a recorded load. */
public record HostileDrill(
    List<Attack> attacks, Duration length, int attackers, int heapMb, int gateways)
    implements Drill {
  private static final ClusterShape SHAPE = new ClusterShape(3, 2, 3, 2);
  private static final Duration SHORTEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int SHIPPED_BUFFERS_MB = 600;
  private static final int SHARDS = 8;
  private static final int WRITES_PER_SECOND = 200;

  /**
   * What came of one attack.
   *
   * @param answers how many calls ended with each status of gRPC
   * @param evicted servers that were declared dead meanwhile
   */
  public record Result(String attack, Map<String, Long> answers, long evicted) {}

  public record Figures(int attackers, int heapMb, int largestValueBytes, List<Result> attacks) {}

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException {
    Tuning tuning =
        Tuning.DEFAULTS.withJvmOptions(
            _ -> true,
            "-Xmx" + heapMb + "m",
            "-XX:MaxDirectMemorySize=" + Math.min(heapMb, SHIPPED_BUFFERS_MB) + "m",
            "-XX:ActiveProcessorCount=2");
    LocalCluster cluster =
        run.startCluster(run.shapeOr(() -> SHAPE.withGateways(gateways)), tuning);
    LoadPlan plan = LoadPlan.of(run.seed(), SHARDS, WRITES_PER_SECOND).withWritesPerRead(3);
    var random = new SplittableRandom(run.seed());
    try (var stage = new Stage(run, cluster, plan);
        var client = RefloatClient.connect(stage.coordinators(), DrillClients.OPTIONS)) {
      String table = "hostile-" + stage.table();
      ByteString largestValue = Victim.prepare(client, table);
      stage.load().startTraffic();
      var results = new ArrayList<Result>();
      for (Attack attack : attacks) {
        run.step(attack.toString());
        Victim victim = Victim.locate(stage, table, largestValue);
        List<ServerStatus> servers = stage.liveServers();
        Map<String, Long> answers = launch(attack, victim, random);
        restartTheDead(run, cluster, "after " + attack);
        long evicted = stage.countGone(servers);
        if (evicted > 0) {
          run.violations()
              .add(
                  "%d servers were evicted during %s: %s"
                      .formatted(evicted, attack, lastEviction(stage)));
        }
        results.add(new Result(attack.toString(), answers, evicted));
        victim.cleanUp(stage.admin());
      }
      long writes = stage.verify().acknowledgedWrites();
      restartTheDead(run, cluster, "at the end");
      return new Findings(writes, new Figures(attackers, heapMb, largestValue.size(), results));
    }
  }

  private Map<String, Long> launch(Attack attack, Victim victim, SplittableRandom random)
      throws InterruptedException {
    var answers = new ConcurrentSkipListMap<String, Long>();
    Consumer<Status> count =
        status -> answers.merge(status.getCode().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    List<SplittableRandom> randoms = Stream.generate(random::split).limit(attackers).toList();
    Duration timeout = Comparators.max(length.dividedBy(2), SHORTEST_TIMEOUT);
    long end = System.nanoTime() + length.toNanos();
    Workers.run(
        Environment.system(),
        "attacker",
        attackers,
        attackers,
        number -> {
          try (var attacker = new Attacker(victim, randoms.get(number), timeout, count)) {
            do {
              runRound(attack, attacker, count);
            } while (System.nanoTime() - end < 0);
          }
        });
    return answers;
  }

  private static void runRound(Attack attack, Attacker attacker, Consumer<Status> count)
      throws InterruptedException {
    try {
      attack.round.run(attacker);
    } catch (IOException _) {
      // A node may hang up on an attacker.
      count.accept(Status.UNAVAILABLE);
      Thread.sleep(Duration.ofMillis(10));
    }
  }

  private static String lastEviction(Stage stage) {
    return stage.admin().status().getRecoveriesList().stream()
        .max(Comparator.comparingLong(Recovery::getDetectedMicros))
        .map(it -> it.getServer() + ", " + it.getCause())
        .orElse("no recovery is recorded");
  }

  /** So that one run shows every attack that kills. */
  private static void restartTheDead(DrillRun run, LocalCluster cluster, String when)
      throws IOException, InterruptedException {
    List<Node> dead = cluster.dead();
    for (Node node : dead) {
      run.violations().add("%s had ended %s: %s".formatted(node, when, cluster.lastWords(node)));
    }
    if (!dead.isEmpty()) {
      cluster.up(run::progress);
    }
  }
}
