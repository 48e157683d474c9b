package io.refloat.drill.chaos;

import io.refloat.client.OperationRequest;
import io.refloat.drill.DrillRun;
import io.refloat.drill.load.Load;
import io.refloat.drill.sideload.FileTrial;
import io.refloat.drill.sideload.GrantTrial;
import io.refloat.drill.sideload.InterruptedScans;
import io.refloat.drill.sideload.LargeConditions;
import io.refloat.drill.sideload.LargeValues;
import io.refloat.drill.sideload.LimitTrial;
import io.refloat.drill.sideload.QueuedAlterations;
import io.refloat.drill.sideload.ReusedTokens;
import io.refloat.drill.sideload.SideLoad;
import io.refloat.drill.sideload.SnapshotTrial;
import io.refloat.drill.sideload.VersionTrial;
import io.refloat.drill.stage.Stage;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.security.ProcessCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs the chosen {@link Extra}s of one drill, and the {@link VersionTrial}s and {@link
 * LimitTrial}s that every drill has. With TLS it has {@link GrantTrial}s too.
 */
final class Extras implements AutoCloseable {
  private static final String VERSIONS = "versions";
  private static final String LIMITS = "limits";
  private static final String GRANTS = "grants";
  private static final Duration FLOOD = Duration.ofSeconds(30);
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(500);

  /** What the failover table allows a single fault. A flood is not even that. */
  private static final Duration LONGEST_BYSTANDERS_WAIT = Duration.ofSeconds(10);

  private final DrillRun run;
  private final Stage stage;
  private final Hardware hardware;
  private final Troubles troubles;
  private final Set<Extra> chosen;
  private final SplittableRandom random;
  private final StagedFaults faults;
  private final Map<Extra, SideLoad> amidStorms = new EnumMap<>(Extra.class);
  private final List<Turn> turns = new ArrayList<>();
  private final Map<Extra, Long> checked = new EnumMap<>(Extra.class);
  private final SideLoad versions;
  private final SideLoad limits;

  /** Grants need TLS. */
  private final Optional<SideLoad> grants;

  private int turnsTaken;

  /** What is done between two storms. It returns how many answers or faults it has checked. */
  private interface Episode {
    long run() throws IOException, InterruptedException;
  }

  private record Turn(Extra extra, Episode episode) {}

  Extras(DrillRun run, Stage stage, Hardware hardware, Troubles troubles, Set<Extra> chosen) {
    this.run = run;
    this.stage = stage;
    this.hardware = hardware;
    this.troubles = troubles;
    this.chosen = chosen;
    random = new SplittableRandom(Long.reverse(run.seed()));
    faults = new StagedFaults(run, stage, hardware, troubles, random.split());
    versions = newLoad(VERSIONS);
    limits = newLoad(LIMITS);
    grants = ProcessCredentials.folder().map(_ -> newLoad(GRANTS));
  }

  /** Starts those that run amid the storms. */
  void start() throws IOException, InterruptedException {
    Optional<String> obstacle = hardware.obstacleTo(Harm.CLOCK_JUMP);
    if (obstacle.isPresent() && !chosen.isEmpty()) {
      throw new IllegalArgumentException("no extras can be staged: " + obstacle.get());
    }
    VersionTrial.start(versions);
    LimitTrial.start(limits);
    grants.ifPresent(GrantTrial::start);
    for (Extra extra : chosen.stream().sorted().toList()) {
      checked.put(extra, 0L);
      switch (extra) {
        case SUSPENSION -> turns.add(new Turn(extra, faults::suspendServers));
        case RACK_STAYS_DOWN -> turns.add(new Turn(extra, faults::keepARackDown));
        case LATE_MOUNTS -> turns.add(new Turn(extra, faults::mountLate));
        case LARGE_VALUES -> turns.add(new Turn(extra, () -> flood(extra, LargeValues::start)));
        case CONDITIONS -> turns.add(new Turn(extra, () -> flood(extra, LargeConditions::start)));
        case ALTERATIONS -> QueuedAlterations.start(lasting(extra), stage.cluster().folder());
        case TOKENS -> ReusedTokens.start(lasting(extra));
        case SNAPSHOTS -> SnapshotTrial.start(lasting(extra));
        case FILES -> FileTrial.start(lasting(extra), stage.cluster().folder().resolve("backups"));
        case SCANS -> InterruptedScans.start(lasting(extra));
      }
    }
    for (SideLoad load : trials()) {
      load.awaitFirstCheck();
    }
  }

  private List<SideLoad> trials() {
    return Stream.concat(
            Stream.concat(Stream.of(versions, limits), grants.stream()),
            Stream.of(Extra.SNAPSHOTS, Extra.FILES).filter(chosen::contains).map(this::lasting))
        .toList();
  }

  /** Whether one is to follow this storm. After the last, each that has had no turn gets one. */
  boolean isDue(boolean afterTheLastStorm) {
    return run.violations().isEmpty() && turns.size() > (afterTheLastStorm ? turnsTaken : 0);
  }

  /** Begins on a whole cluster, and returns with no fault in force. */
  void takeTurn() throws IOException, InterruptedException {
    Turn turn = turns.get(turnsTaken++ % turns.size());
    run.step("at %.3f s begins %s".formatted(stage.load().now() / 1e9, turn.extra()));
    hardware.writeBack();
    checked.merge(turn.extra(), turn.episode().run(), Long::sum);
  }

  /** Ends those that run amid the storms. One that has checked nothing must not pass. */
  void finish() throws InterruptedException {
    for (SideLoad load : trials()) {
      load.finishRounds();
    }
    close();
    checked().forEach(this::demandSome);
  }

  private void demandSome(String extra, long count) {
    if (count == 0 && run.violations().isEmpty()) {
      run.violations().add("DECIDED: " + extra + " came to check nothing");
    }
  }

  Map<String, Long> checked() {
    amidStorms.forEach((extra, load) -> checked.put(extra, load.checked()));
    var byName = new LinkedHashMap<String, Long>();
    checked.forEach((extra, count) -> byName.put(extra.toString(), count));
    byName.put(VERSIONS, versions.checked());
    byName.put(LIMITS, limits.checked());
    grants.ifPresent(load -> byName.put(GRANTS, load.checked()));
    return byName;
  }

  @Override
  public void close() {
    amidStorms.values().forEach(SideLoad::close);
    versions.close();
    limits.close();
    grants.ifPresent(SideLoad::close);
  }

  private SideLoad lasting(Extra extra) {
    return amidStorms.computeIfAbsent(extra, it -> newLoad(it.toString()));
  }

  private SideLoad newLoad(String kind) {
    String name = stage.table() + "-" + kind + "-" + turnsTaken;
    return new SideLoad(
        name, stage.coordinators(), run.violations(), stage.load().setbacks(), random.nextLong());
  }

  /** With no fault, so that nothing excuses a lost server, or a wait on another table. */
  private long flood(Extra extra, Function<SideLoad, String> start)
      throws IOException, InterruptedException {
    List<ServerStatus> servers = stage.liveServers();
    SideLoad flood = newLoad(extra.toString());
    String table;
    try (flood) {
      table = start.apply(flood);
      long end = stage.load().now() + FLOOD.toNanos();
      while (stage.load().now() < end && run.violations().isEmpty()) {
        probeBystanders(extra);
        troubles.checkForExits();
        hardware.writeBack();
        Thread.sleep(BETWEEN_PROBES);
      }
    }
    long gone = stage.countGone(servers);
    if (gone > 0) {
      run.violations().add("%s cost %d servers their shards, with no fault".formatted(extra, gone));
    }
    stage.admin().run(OperationRequest.dropTable(table).purging());
    return flood.checked();
  }

  private void probeBystanders(Extra extra) {
    Load load = stage.load();
    long from = load.now();

    load.plantCanaries(load.shards().stream().map(Load::rowsOf).toList()).awaitBack();
    Duration took = Duration.ofNanos(load.now() - from);
    if (took.compareTo(LONGEST_BYSTANDERS_WAIT) > 0) {
      run.violations().add("%s held up another table for %d ms".formatted(extra, took.toMillis()));
    }
  }
}
