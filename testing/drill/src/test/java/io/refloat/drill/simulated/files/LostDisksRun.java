package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed on a whole store. Under writes, a server is lost with the three disks of its log. An
 * operator gives up whatever is listed, while other processes are killed. No acknowledged write may
 * be missing that was not listed, or that was sent once its shard served again.
 */
final class LostDisksRun {
  private static final Logger log = LoggerFactory.getLogger(LostDisksRun.class);
  private static final List<String> SHARDS = List.of("a", "b", "c", "d");
  private static final int FILE_NODES = 9;
  private static final Duration SILENT_AFTER = Duration.ofSeconds(20);
  private static final Duration BETWEEN_WRITES = Duration.ofMillis(500);
  private static final Duration RECOVERED_WITHIN = Duration.ofMinutes(8);
  private static final Duration REPEAT_ORDER_AFTER = Duration.ofSeconds(80);
  private static final String BYSTANDER = "client-behind-the-cut";

  enum Harm {
    DESTROYED,
    /** The nodes come back under their names, on empty disks. */
    REPLACED,
    /** The server, the nodes and one client live on together. */
    CUT_OFF,
    /** Each copy has another bad page, so nothing need be lost. */
    BAD_SECTORS
  }

  private record Acknowledged(String row, long sentNanos) {
    String shard() {
      return row.substring(0, 1);
    }
  }

  private final Simulation simulation;
  private final SimulatedNode driver;
  private final RandomGenerator random;
  private final StoreOnFileService store;
  private final Harm harm;
  private final List<Acknowledged> acknowledged = new ArrayList<>();
  private final Set<String> listedShards = new HashSet<>();
  private final List<StorageHost> victims = new ArrayList<>();
  private boolean isOver;

  private LostDisksRun(Simulation simulation, StoreOnFileService store, Harm harm) {
    this.simulation = simulation;
    this.driver = simulation.driver();
    this.random = simulation.random();
    this.store = store;
    this.harm = harm;
  }

  static void of(long seed, Path scratch) {
    Harm harm = Harm.values()[Math.floorMod(seed, Harm.values().length)];
    Simulation.run(
        seed,
        simulation -> {
          try (var store =
              new StoreOnFileService(
                  simulation, Timeouts.DEFAULT, 300, scratch, FILE_NODES, SILENT_AFTER)) {
            store.start();
            new LostDisksRun(simulation, store, harm).perform();
          }
        });
  }

  private void perform() throws IOException, InterruptedException {
    RefloatClient client =
        store.connect(ClientOptions.DEFAULT.withTimeout(SECOND.multipliedBy(70)));
    Admin admin = client.admin();
    List<ByteString> splits = SHARDS.stream().skip(1).map(ByteString::copyFromUtf8).toList();
    admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), splits));
    var owner = Objects.requireNonNull(admin.shards("t").getFirst().server());
    startWriters(driver, SHARDS);
    startWriters(simulation.node(BYSTANDER), SHARDS.subList(0, 1));
    driver.sleep(SECOND.multipliedBy(random.nextInt(5, 20)));

    strike(store.host(owner.getName()), StorageLayout.serverLog(owner.getIncarnation()));
    Thread mischief = driver.start("mischief", this::killOthers);
    driver.sleep(SECOND.multipliedBy(10));
    giveUpUntilAllServes(admin);
    long servedNanos = driver.nanos();
    driver.sleep(SECOND.multipliedBy(10));
    isOver = true;
    mischief.join();

    simulation.links().heal();
    driver.sleep(SECOND.multipliedBy(5));
    StoreOnOldDisksTest.restartCoordinators(store);
    requireRows(client.table("t"), servedNanos);
  }

  private void startWriters(SimulatedNode node, List<String> shards) {
    var options = ClientOptions.DEFAULT.withTimeout(SECOND.multipliedBy(5));
    Table table =
        RefloatClient.connect(StoreOnFileService.COORDINATORS, options, node.network(), node)
            .table("t");
    shards.forEach(shard -> node.start("writer", () -> write(node, table, shard + node.host())));
  }

  private void write(SimulatedNode node, Table table, String prefix) {
    var value = new byte[2_000];
    for (int number = 0; !isOver; number++) {
      var write = new Acknowledged(prefix + number, driver.nanos());
      random.nextBytes(value);
      try {
        table.write(RowChange.of(write.row).put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
        acknowledged.add(write);
      } catch (RefloatException e) {
        log.debug("{} was not acknowledged", write, e);
      }
      try {
        node.sleep(BETWEEN_WRITES);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void strike(StorageHost server, String serverLog) throws IOException {
    SegmentId segment = StoreOnOldDisksTest.segmentInUse(store, serverLog);
    List<FileNodeHost> holders = StoreOnOldDisksTest.holdersOf(store, segment);
    victims.add(server);
    victims.addAll(holders);
    log.info("At {}: {} {}", simulation.elapsed(), harm, victims);
    if (harm == Harm.CUT_OFF) {
      cutOffVictims();
      return;
    }
    for (StorageHost victim : victims) {
      victim.kill();
    }
    for (FileNodeHost node : harm == Harm.DESTROYED ? List.<FileNodeHost>of() : holders) {
      if (harm == Harm.REPLACED) {
        node.files().wipe();
      } else {
        node.badPagesOf(segment).add(2L * holders.indexOf(node));
      }
      node.start();
    }
  }

  private void cutOffVictims() {
    var inside = new ArrayList<>(victims.stream().map(it -> it.name).toList());
    inside.add(BYSTANDER);
    for (String outside :
        Stream.concat(Stream.of(driver.host()), others().stream().map(it -> it.name)).toList()) {
      for (String host : inside) {
        simulation.links().cut(host, outside);
        simulation.links().cut(outside, host);
      }
    }
  }

  private List<StorageHost> others() {
    return store.hosts().stream().filter(it -> !victims.contains(it)).toList();
  }

  /** Not servers, whose logs may have had a part on those disks too. */
  private void killOthers() {
    List<StorageHost> mortal =
        others().stream().filter(it -> !it.name.startsWith("server-")).toList();
    try {
      while (!isOver) {
        driver.sleep(Duration.ofMillis(random.nextLong(5_000, 40_000)));
        StorageHost host = mortal.get(random.nextInt(mortal.size()));
        log.info("At {}: {} is killed", simulation.elapsed(), host);
        host.kill();
        driver.sleep(Duration.ofMillis(random.nextLong(4_000)));
        host.start();
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** As the manual says, and so it vouches for the server only after a refusal. */
  private void giveUpUntilAllServes(Admin admin) throws InterruptedException {
    boolean isOff = false;
    for (long start = driver.nanos(); admin.status().getOfflineShards() > 0; ) {
      assertThat(driver.since(start)).as("%s", admin.losses(true)).isLessThan(RECOVERED_WITHIN);
      List<LostFile> lost = admin.losses(true).getFirstList();
      lost.forEach(this::noteShardsOf);
      List<String> paths = lost.stream().map(LostFile::getPath).toList();
      Duration pause = SECOND.multipliedBy(5);
      try {
        if (!paths.isEmpty()) {
          log.info("At {}: giving up {}", simulation.elapsed(), paths);
          admin.submit(
              isOff
                  ? OperationRequest.abandonLostWithServersOff(paths)
                  : OperationRequest.abandonLost(paths));
          pause = REPEAT_ORDER_AFTER;
        }
      } catch (RefloatException e) {
        log.info("At {}: refused: {}", simulation.elapsed(), e.getMessage());
        if (String.valueOf(e.getMessage()).contains("--server-is-off")) {
          victims.getFirst().process().kill();
          isOff = true;
        }
      }
      awaitServing(admin, pause);
    }
    log.info("At {}: every shard serves", simulation.elapsed());
  }

  private void awaitServing(Admin admin, Duration longest) throws InterruptedException {
    for (long start = driver.nanos();
        admin.status().getOfflineShards() > 0 && driver.since(start).compareTo(longest) < 0; ) {
      driver.sleep(BETWEEN_WRITES);
    }
  }

  private void noteShardsOf(LostFile lost) {
    for (LostFile.Keys keys : lost.getKeysList()) {
      String start = keys.getRange().getStart().toStringUtf8();
      String end = keys.getRange().getEnd().toStringUtf8();
      SHARDS.stream()
          .filter(it -> start.compareTo(it + "~") < 0 && (end.isEmpty() || it.compareTo(end) < 0))
          .forEach(listedShards::add);
    }
  }

  private void requireRows(Table table, long servedNanos) {
    var found = new HashSet<String>();
    table.scan(Scan.all()).forEach(row -> found.add(row.key().toStringUtf8()));
    assertThat(acknowledged).anyMatch(it -> it.shard().equals("a") && it.sentNanos > servedNanos);
    assertThat(acknowledged.stream().filter(it -> !found.contains(it.row)))
        .as("lost writes, of which only those to %s were given up", listedShards)
        .allMatch(
            it ->
                harm != Harm.BAD_SECTORS
                    && listedShards.contains(it.shard())
                    && it.sentNanos < servedNanos);
  }
}
