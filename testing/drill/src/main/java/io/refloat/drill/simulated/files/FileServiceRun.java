package io.refloat.drill.simulated.files;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.refloat.drill.Violations;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.simulated.LoggedBugs;
import io.refloat.drill.storage.workload.Workload;
import io.refloat.environment.ClusterVersion;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed: the storage drill's workload under some faults; a node's retirement and return, under
 * more; repair, which must end by itself; a loss of all power; and a reading of everything that was
 * acknowledged.
 */
final class FileServiceRun {
  private static final Logger log = LoggerFactory.getLogger(FileServiceRun.class);
  private static final int ROUNDS = 6;
  private static final Duration CALM = Duration.ofSeconds(1);

  private final Versions versions;
  private final Path scratch;
  private final WaitTimes appends;
  private final WaitTimes fences;
  private @Nullable SimulatedFileService service;
  private @Nullable CopyAudit audit;
  private long acknowledgedWrites;
  private int faults;
  private ClusterVersion risenTo = ClusterVersion.OLDEST_RUNNING;

  /** A run that broke no promise, with a digest of every switch between its threads. */
  record Result(long acknowledgedWrites, int faults, long digest) {}

  /** The cluster versions at which a run goes. */
  enum Versions {
    NEWEST,
    /** As a cluster does whose upgrade is never finalized. */
    OLDEST,
    /** From the oldest on, each is activated while a fault lasts. */
    RISING
  }

  private FileServiceRun(Versions versions, Path scratch, WaitTimes appends, WaitTimes fences) {
    this.versions = versions;
    this.scratch = scratch;
    this.appends = appends;
    this.fences = fences;
  }

  /**
   * Throws an {@link AssertionError} that names the seed and the first broken promise. Adds the
   * {@link MaskedWaits} to {@code appends} and {@code fences}.
   */
  static Result of(long seed, Versions versions, WaitTimes appends, WaitTimes fences)
      throws IOException {
    var run =
        new FileServiceRun(
            versions, Files.createTempDirectory("refloat-simulation"), appends, fences);
    try (var bugs = new LoggedBugs()) {
      long digest =
          Simulation.run(
              seed,
              simulation -> {
                bugs.watch(simulation.driver());
                run.perform(simulation);
              });
      return new Result(run.acknowledgedWrites, run.faults, digest);
    } finally {
      if (run.service != null) {
        run.service.release();
      }
      MoreFiles.deleteRecursively(run.scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void perform(Simulation simulation) throws IOException, InterruptedException {
    var knobs = FileServiceKnobs.draw(simulation.random());
    log.info("This seed has {}", knobs);
    service =
        new SimulatedFileService(
            simulation,
            knobs,
            scratch,
            versions == Versions.NEWEST ? ClusterVersion.NEWEST : risenTo);
    service.start();
    audit = CopyAudit.start(service);
    var violations = new Violations();
    var waits = new MaskedWaits(simulation.driver(), knobs.timeouts(), appends, fences);
    var injector = new StorageFaultInjector(service);
    var random = new SplittableRandom(simulation.random().nextLong());
    var workload =
        new Workload(simulation.driver(), knobs.load(), service::connect, waits, violations);
    workload.start(random.split());
    Round round =
        () -> {
          simulation.driver().sleep(CALM);
          strike(injector, waits, draw(random, random.nextInt(knobs.faultsAtOnce()) + 1));
        };
    for (int i = 0; i < ROUNDS; i++) {
      round.play();
    }
    if (knobs.fileNodes() > Copysets.SIZE) {
      retireAndReturn(service, injector, round);
    }
    workload.finish();
    injector.awaitRepair();
    strike(injector, waits, List.of(StorageFault.TOTAL_POWER_LOSS));
    workload.verifyEverything(random.split());
    if (!violations.isEmpty()) {
      throw new AssertionError(violations.list().getFirst());
    }
    acknowledgedWrites = workload.acknowledgedWrites();
  }

  private static void activate(SimulatedFileService service, ClusterVersion version) {
    try (FileService client = service.connect()) {
      while (true) {
        try {
          client.activate(version);
          return;
        } catch (StorageException e) {
          log.info("Cannot activate version {} yet: {}", version, e.getMessage());
        }
      }
    }
  }

  /** At every other fault, so that each version also meets one that begins after it. */
  private void riseIfDue(SimulatedFileService service) {
    if (versions == Versions.RISING && faults % 2 == 0 && ClusterVersion.NEWEST.isAfter(risenTo)) {
      var next = new ClusterVersion(risenTo.number() + 1);
      risenTo = next;
      service.simulation.driver().start("activate", () -> activate(service, next));
    }
  }

  private interface Round {
    void play() throws IOException, InterruptedException;
  }

  /**
   * Half of the time the retirement is seen through, and the disk is emptied as soon as it may be.
   */
  private static void retireAndReturn(
      SimulatedFileService service, StorageFaultInjector injector, Round round)
      throws IOException, InterruptedException {
    injector.awaitRepair();
    FileNodeHost leaving = service.retireAny();
    round.play();
    if (service.simulation.random().nextBoolean()) {
      service.awaitRetired(leaving);
      leaving.kill();
      leaving.files().wipe();
      leaving.start();
    }
    service.returnToService(leaving);
    round.play();
  }

  /** Only the outermost of overlapping faults may spoil disks, since it must wait for repair. */
  private static List<StorageFault> draw(SplittableRandom random, int count) {
    List<StorageFault> all = Arrays.asList(StorageFault.values());
    List<StorageFault> inner = all.stream().filter(fault -> !fault.spoilsDisks()).toList();
    var drawn = new StorageFault[count];
    Arrays.setAll(
        drawn, i -> (i == 0 ? all : inner).get(random.nextInt((i == 0 ? all : inner).size())));
    return List.of(drawn);
  }

  private void strike(StorageFaultInjector injector, MaskedWaits waits, List<StorageFault> nested)
      throws IOException, InterruptedException {
    if (nested.getFirst().spoilsDisks()) {
      injector.awaitRepair();
    }
    boolean isOutage = nested.size() > 1 || !nested.getFirst().isMasked();
    if (isOutage) {
      waits.outageBegins();
    } else if (Objects.requireNonNull(service).isSurveying()
        && Objects.requireNonNull(audit).seesNarrowSegmentInUse()) {
      waits.excuseFences();
    }
    if (nested.getFirst().isSilent()) {
      waits.silenceBegins(Objects.requireNonNull(audit).logsWithoutWitness());
    }
    inflict(injector, nested);
    waits.silenceEnds();
    waits.judgeFencesAgain();
    if (isOutage) {
      waits.outageEnds();
    }
  }

  private void inflict(StorageFaultInjector injector, List<StorageFault> nested)
      throws IOException, InterruptedException {
    faults++;
    injector.inflict(
        nested.getFirst(),
        () -> {
          riseIfDue(Objects.requireNonNull(service));
          injector.linger();
          if (nested.size() > 1) {
            inflict(injector, nested.subList(1, nested.size()));
          }
        });
  }
}
