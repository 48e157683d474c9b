package io.refloat.drill;

import io.refloat.drill.load.DrillClock;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadReport;
import io.refloat.environment.Environment;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.StorageKind;
import io.refloat.localcluster.ThrowawayCluster;
import io.refloat.localcluster.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a drill: gives it a seed and a cluster, collects its violations, and cleans up. */
public final class DrillRun {
  private static final Logger log = LoggerFactory.getLogger(DrillRun.class);

  private final long seed;
  private final Venue venue;
  private final Observer observer;
  private final Violations violations = new Violations();
  private final List<ThrowawayCluster> throwaways = new ArrayList<>();
  private final List<Path> histories = new ArrayList<>();
  private final DrillClock clock;

  public DrillRun(long seed, Venue venue, Observer observer) {
    this(seed, venue, observer, new DrillClock(Environment.system()));
  }

  private DrillRun(long seed, Venue venue, Observer observer, DrillClock clock) {
    this.clock = clock;
    this.seed = seed;
    this.venue = venue;
    this.observer = observer;
  }

  /**
   * Runs {@code drill} on this thread, and removes the clusters that were made for it. There is a
   * verdict whatever the drill throws, and whether or not they can be removed.
   */
  public Verdict judge(Drill drill) {
    Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
    // A drill that has lost a thread checks less than it claims to.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> violations.add("the drill's thread " + thread.getName(), failure));
    Thread watcher = clock.watch();
    Optional<Drill.Findings> findings = attempt(drill);
    watcher.interrupt();
    DrillClock.Figures ofClock = clock.figures();
    log.info("During the drill {}", ofClock);
    Thread.setDefaultUncaughtExceptionHandler(before);
    // What is seen once the clusters are taken away means nothing.
    var seen = new ArrayList<>(violations.list());
    List<Path> evidence = cleanUp(!seen.isEmpty(), seen::add);
    return new Verdict(seed, seen, findings, evidence, ofClock);
  }

  private Optional<Drill.Findings> attempt(Drill drill) {
    try {
      return Optional.of(drill.run(this));
    } catch (Exception | Error e) {
      violations.add("the drill could not finish", e);
      return Optional.empty();
    }
  }

  /**
   * Runs one part of the drill, on clusters of its own that are removed at its end. Parts may run
   * side by side. Its first violation becomes one of this run's, under its {@code name}.
   */
  public Optional<Drill.Findings> judgePart(String name, Drill drill) throws IOException {
    var part = new DrillRun(seed, venue, new PartObserver(name, observer), clock);
    Optional<Drill.Findings> findings = part.attempt(drill);
    var seen = new ArrayList<>(part.violations.list());
    seen.forEach(violation -> part.step("violation: " + violation));
    List<Path> evidence = part.cleanUp(!seen.isEmpty(), seen::add);
    if (!seen.isEmpty()) {
      String more = seen.size() > 1 ? ", and " + (seen.size() - 1) + " more" : "";
      violations.add("%s: %s%s %s".formatted(name, seen.getFirst(), more, evidence));
    }
    return findings;
  }

  /**
   * Judges each of {@code parts} by its name, so many at once, and leaves out any that broke off.
   */
  public List<Drill.Findings> judgeParts(SequencedMap<String, Drill> parts, int atOnce)
      throws InterruptedException, ExecutionException {
    var tasks = new ArrayList<Callable<Optional<Drill.Findings>>>();
    parts.forEach((name, drill) -> tasks.add(() -> judgePart(name, drill)));
    var found = new ArrayList<Drill.Findings>();
    try (ExecutorService threads = Executors.newFixedThreadPool(makesClusters() ? atOnce : 1)) {
      for (Future<Optional<Drill.Findings>> task : threads.invokeAll(tasks)) {
        task.get().ifPresent(found::add);
      }
    }
    return found;
  }

  /** False if there is only the one cluster that the user gave. */
  public boolean makesClusters() {
    return venue instanceof Scratch;
  }

  /** The source of every choice that the drill makes. */
  public long seed() {
    return seed;
  }

  public Violations violations() {
    return violations;
  }

  public DrillClock clock() {
    return clock;
  }

  /** An empty file in {@code folder}. It is deleted after the drill, unless that has failed. */
  public Path newHistoryFile(Path folder) throws IOException {
    histories.add(Files.createTempFile(Files.createDirectories(folder), "history-", ".bin"));
    return histories.getLast();
  }

  /** Says what the drill is doing now, on a terminal and in the log. */
  public void step(String line) {
    log.info("{}", line);
    observer.step(line);
  }

  /** Like {@link #step}, for what changes too often to be logged. */
  public void progress(String line) {
    observer.progress(line);
  }

  /** Lets {@code time} pass, and shows how much of it is left. */
  public void pass(Duration time, String doing) throws InterruptedException {
    step(doing);
    for (Duration left = time; left.isPositive(); left = left.minusSeconds(1)) {
      progress(doing + ": " + left.toSeconds() + " s to go");
      Thread.sleep(Math.min(left.toMillis(), 1_000));
    }
  }

  /** Checks the whole record of {@code load}, and adds what is wrong with it to the violations. */
  public LoadReport verify(Load load) throws InterruptedException {
    step("scanning the whole table");
    load.scanAll();
    step("checking the record");
    LoadReport report = load.check();
    step("checked %,d acknowledged writes".formatted(report.acknowledgedWrites()));
    report.violations().forEach(violation -> violations.add(violation.toString()));
    return report;
  }

  /** The shape of the user's cluster if they gave one, and otherwise the drill's own. */
  public ClusterShape shapeOr(Supplier<ClusterShape> own) {
    return venue instanceof Given(LocalCluster given) ? given.layout().shape() : own.get();
  }

  /** A cluster that serves: a throwaway one of {@code shape}, unless the user gave their own. */
  public LocalCluster startCluster(ClusterShape shape, Tuning tuning)
      throws IOException, InterruptedException {
    LocalCluster cluster = prepareCluster(shape);
    cluster.tune(tuning);
    cluster.up(observer::progress);
    return cluster;
  }

  /** Like {@link #startCluster}, but starts nothing. */
  public LocalCluster prepareCluster(ClusterShape shape) throws IOException, InterruptedException {
    LocalCluster cluster =
        switch (venue) {
          case Given(LocalCluster given) -> given;
          case Elsewhere _ ->
              throw new IllegalStateException("it needs a local cluster's folder, not addresses");
          case Scratch(Path folder, StorageKind storage) -> {
            throwaways.add(new ThrowawayCluster(folder, shape.on(storage)));
            yield throwaways.getLast().cluster();
          }
        };
    observer.logsGoTo(cluster.logs());
    return cluster;
  }

  /** Returns what has been kept. */
  private List<Path> cleanUp(boolean hasFailed, Consumer<String> failures) {
    observer.progress("cleaning up");
    if (hasFailed) {
      return Stream.concat(removeClusters(true, failures).stream(), histories.stream()).toList();
    }
    for (Path history : histories) {
      try {
        Files.deleteIfExists(history);
      } catch (IOException e) {
        failures.accept("the drill could not delete its history: " + e);
      }
    }
    return removeClusters(false, failures);
  }

  private List<Path> removeClusters(boolean keepLogs, Consumer<String> failures) {
    var kept = new ArrayList<Path>();
    for (ThrowawayCluster throwaway : throwaways) {
      try (throwaway) {
        if (keepLogs) {
          throwaway.keepLogs();
          kept.add(throwaway.cluster().logs());
        }
      } catch (IOException | RuntimeException e) {
        failures.accept("the drill could not remove its cluster: " + e);
      }
    }
    return kept;
  }

  /** Where a drill takes place. */
  public sealed interface Venue {}

  /** On a throwaway cluster, made under {@code folder}. */
  public record Scratch(Path folder, StorageKind storage) implements Venue {
    public Scratch(Path folder) {
      this(folder, StorageKind.FILE_SERVICE);
    }
  }

  /** On the user's cluster, which stays. */
  public record Given(LocalCluster cluster) implements Venue {}

  /** On a cluster whose processes are out of reach. */
  public record Elsewhere() implements Venue {}

  /** Whoever watches a drill. */
  public interface Observer {
    void progress(String line);

    /** Progress that is worth keeping. */
    default void step(String line) {
      progress(line);
    }

    /** The nodes log to {@code folder}, where this process's own log is best kept too. */
    void logsGoTo(Path folder) throws IOException;
  }
}
