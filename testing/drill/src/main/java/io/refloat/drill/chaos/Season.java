package io.refloat.drill.chaos;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.ServerWatch.Work;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.load.FullDiskSpell;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.UsageProbe;
import io.refloat.drill.model.ModelLoad;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.storage.CatalogWatch;
import io.refloat.drill.storage.CorruptDisks;
import io.refloat.environment.Environment;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.admin.Recovery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** One storm after another, each on a cluster that has become whole and repaired its copies. */
final class Season {
  private static final Duration SHORTEST_STORM = Duration.ofSeconds(10);
  private static final Duration LONGEST_STORM = Duration.ofSeconds(50);
  private static final Duration BETWEEN_OPERATIONS = Duration.ofMillis(200);

  private static final Duration SHORTEST_WITH_FULL_DISKS = Duration.ofMinutes(2);
  private static final int FULL_DISK_SHARDS = 8;
  private static final int FULL_DISK_WRITES_PER_SECOND = 200;

  private final DrillRun run;
  private final Stage stage;
  private final Load load;
  private final ModelLoad model;
  private final Layout layout;
  private final Hardware hardware;
  private final CatalogWatch catalog;
  private final CorruptDisks corrupt;
  private final Troubles troubles;
  private final Extras extras;
  private final Dice dice;
  private final Tally tally = new Tally();
  private final Storm.Parts parts;

  Season(
      DrillRun run,
      Stage stage,
      ModelLoad model,
      Hardware hardware,
      Lookout lookout,
      CatalogWatch catalog,
      Set<Extra> chosen) {
    this.model = model;
    this.run = run;
    this.stage = stage;
    this.hardware = hardware;
    this.catalog = catalog;
    load = stage.load();
    layout = stage.cluster().layout();
    corrupt = new CorruptDisks(run, stage.cluster());
    var random = new SplittableRandom(run.seed());
    // A dead disk takes minutes to deal with, so it has a storm of its own.
    List<Harm> possible =
        Stream.of(Harm.values())
            .filter(harm -> harm != Harm.DEAD_DISK)
            .filter(harm -> hardware.obstacleTo(harm).isEmpty())
            .toList();
    dice = new Dice(layout, lookout, possible, random.split());
    troubles = new Troubles(run, stage.cluster(), hardware, corrupt, random.split());
    var clocks = new ClockWatch(layout, model.timeOff());
    troubles.onChange(faults -> clocks.update(faults, load.now()));
    extras = new Extras(run, stage, hardware, troubles, chosen);
    parts = new Storm.Parts(run, load, lookout, dice, troubles, tally);
  }

  /** Stops early at a violation, so that the logs end near its cause. */
  Drill.Findings last(Duration length) throws IOException, InterruptedException {
    // The last power cut needs a record of the disks' writes, even if no storm comes.
    hardware.writeBack();
    startLoad();
    try (extras) {
      extras.start();
      long end = load.now() + length.toNanos();
      while (load.now() < end && run.violations().isEmpty()) {
        Duration left = Duration.ofNanos(end - load.now());
        Duration drawn = dice.between(SHORTEST_STORM, LONGEST_STORM);
        weather(drawn.compareTo(left) < 0 ? drawn : left, false);
        end += extras.isDue(false) ? takeExtraTurn() : 0;
      }
      while (extras.isDue(true)) {
        takeExtraTurn();
      }
      extras.finish();
      if (hasTimeFor(Harm.DEAD_DISK, length)) {
        weather(SHORTEST_STORM, true);
      }
      run.step("scanning the table");
      model.readAll();
      load.scanAll();
      restartEverything();
      model.readAll();
      try (var client = RefloatClient.connect(layout.coordinators(), DrillClients.OPTIONS)) {
        UsageProbe.fault(Environment.system(), client, stage.table())
            .ifPresent(run.violations()::add);
      }
    } catch (IOException | RuntimeException e) {
      // The record may show more.
      run.violations().add("the cluster did not become whole", e);
    }
    LoadReport report = stage.verify();
    if (hasTimeFor(Harm.FULL_DISK, length)) {
      fillEveryDisk();
    }
    troubles.checkForExits();
    return new Drill.Findings(report.acknowledgedWrites(), figures(report));
  }

  private boolean hasTimeFor(Harm slowToEnd, Duration length) {
    return length.compareTo(SHORTEST_WITH_FULL_DISKS) >= 0
        && run.violations().isEmpty()
        && hardware.obstacleTo(slowToEnd).isEmpty();
  }

  /** Comes last and has a record of its own, so that it excuses nothing in the storms'. */
  private void fillEveryDisk() throws IOException, InterruptedException {
    run.step("filling every disk");
    LoadPlan plan =
        LoadPlan.of(run.seed(), FULL_DISK_SHARDS, FULL_DISK_WRITES_PER_SECOND)
            .withWritesPerRead(2)
            .withTable(stage.table() + "-full");
    try (var client = RefloatClient.connect(layout.coordinators(), DrillClients.OPTIONS)) {
      var disks = new FullCluster(layout, hardware, troubles, corrupt, dice);
      new FullDiskSpell(Environment.system(), client, disks)
          .run(plan)
          .violations()
          .forEach(violation -> run.violations().add(violation.toString()));
    } catch (IllegalStateException | CompletionException e) {
      run.violations().add("the cluster did not become whole on full disks", e);
    }
  }

  private void startLoad() {
    for (Node server : stage.servers()) {
      if (!stage.shardsOf(server).isEmpty()) {
        load.sendStraightTo(server.name(), stage.network());
      }
    }
    load.startTraffic();
    load.startOperations(BETWEEN_OPERATIONS);
    model.expectFullDisksWhile(load.setbacks()::disksMayBeFull);
    model.start();
  }

  private void weather(Duration length, boolean withDeadDisk)
      throws IOException, InterruptedException {
    List<Node> weakDisks = dice.weakDisks();
    List<Long> firstBoots = catalog.bootsOf(weakDisks);
    hardware.writeBack();
    var storm = new Storm(parts, layout, weakDisks);
    if (withDeadDisk) {
      storm.loseADisk();
    }
    storm.rage(length);
    if (!troubles.inForce().isEmpty()) {
      awaitRepairWithout(weakDisks.getFirst());
      storm.replaceDeadDisk();
    }
    awaitWhole();
    var boots =
        new ArrayList<>(storm.spoiltTheDiskOf(weakDisks.getFirst()) ? firstBoots : List.of());
    if (!corrupt.nodes().isEmpty()) {
      // Corruption lies hidden until somebody reads it, so no repair can be waited for.
      boots.addAll(catalog.bootsOf(corrupt.nodes()));
      strikeBriefly(Harm.WIPED_DISK, corrupt.nodes());
      corrupt.replaced();
      awaitWhole();
    }
    run.step("waiting for repair");
    catalog.awaitRepair(boots);
    storm.demandRoom();
    troubles.checkForExits();
  }

  /** Returns the nanoseconds that it took. */
  private long takeExtraTurn() throws IOException, InterruptedException {
    long from = load.now();
    extras.takeTurn();
    awaitWhole();
    catalog.awaitRepair(List.of());
    return load.now() - from;
  }

  /** With only three file nodes there is nowhere to put its copies. */
  private void awaitRepairWithout(Node lost) throws InterruptedException {
    run.step("waiting for repair without the disk of " + lost);
    catalog.await(
        "to notice a dead disk",
        status ->
            status.getFileNodesList().stream()
                .noneMatch(it -> it.getName().equals(lost.name()) && it.getAlive()));
    if (layout.withRole(Role.FILE_NODE).size() > Copysets.SIZE) {
      catalog.awaitRepair(List.of());
    }
  }

  private void restartEverything() throws IOException, InterruptedException {
    run.step("restarting everything");
    strikeBriefly(Harm.CLUSTER_LOSS, layout.nodes());
    awaitWhole();
  }

  private void strikeBriefly(Harm harm, List<Node> victims)
      throws IOException, InterruptedException {
    var fault = new Fault(harm, victims, Duration.ZERO, List.of(), Duration.ZERO);
    troubles.begin(fault);
    troubles.end(fault);
  }

  private void awaitWhole() throws IOException, InterruptedException {
    run.step("waiting until the cluster is whole");
    troubles.checkForExits();
    corrupt.bringUp();
  }

  private ChaosFigures.Reached reached() {
    Lookout lookout = parts.lookout();
    List<Recovery> recoveries =
        lookout.recoveries().stream().filter(it -> it.getShards() > 0).toList();
    return new ChaosFigures.Reached(
        recoveries.size(),
        recoveries.stream()
            .filter(it -> it.getLogBytes() > 0 && !ChaosDrill.splitsAhead(it.getServer()))
            .count(),
        lookout.servers().runsInherited(),
        lookout.servers().stretchesFetched(),
        tally.deathsAt(Work.ROUND),
        tally.deathsAt(Work.LOAD));
  }

  private ChaosFigures figures(LoadReport report) {
    List<String> notInjected =
        Stream.of(Harm.values())
            .flatMap(it -> hardware.obstacleTo(it).map(why -> it.label() + ": " + why).stream())
            .toList();
    return new ChaosFigures(
        tally.faults(),
        report.operationsThat(TableCall.Ending.COMPLETED),
        report.operationsThat(TableCall.Ending.ROLLED_BACK),
        report.unaskedByKind(),
        tally.byKind(),
        tally.byMoment(),
        reached(),
        model.figures(),
        extras.checked(),
        notInjected,
        seconds(tally.totalExcused()),
        seconds(tally.longestWait()),
        troubles.unsyncedWritesLost(),
        corrupt.refused());
  }
}
