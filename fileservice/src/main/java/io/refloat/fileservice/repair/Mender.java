package io.refloat.fileservice.repair;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Decides what is repaired when. One thread does all of it, in {@link #work}, which never waits;
 * the other methods only leave it a note. It holds the ids of the segments that are in trouble, and
 * looks at the others only when they change, or in one slow pass when the fleet does.
 */
final class Mender {
  /** Each copy ends in a commit, and the catalog can make about 9,000 of those a second. */
  private static final int COPIES_A_SECOND = 2_000;

  private static final int FAILURES_BEFORE_LEAVING_A_NODE = 3;
  private static final Backoff RETRIES = new Backoff(Duration.ofMillis(200), Duration.ofMinutes(1));

  private final Namespace namespace;
  private final Environment environment;
  private final FleetWatch watch;
  private final Copier copier;
  private final CopysetKeeper copysets;
  private final DiskBalancer balancer;
  private final LostSegments lost;
  private final Signal wake;
  private final Queue<Runnable> notes = new ConcurrentLinkedQueue<>();
  private final Set<SegmentId> inHand = ConcurrentHashMap.newKeySet();
  private final Backlog backlog = new Backlog();
  private final RepairQueue queue = new RepairQueue();
  private final TokenBucket commits;
  private final Map<SegmentId, Set<String>> suspects = new HashMap<>();
  private final Map<SegmentId, Integer> failures = new HashMap<>();
  private final RunningFetches running = new RunningFetches();
  private Fleet fleet;
  private Sweep sweep;
  private boolean sweepAgain;

  Mender(
      Namespace namespace,
      FleetWatch watch,
      CopysetKeeper copysets,
      DiskBalancer balancer,
      LostSegments lost,
      Copier copier,
      Signal wake) {
    this.namespace = namespace;
    this.watch = watch;
    this.copier = copier;
    this.copysets = copysets;
    this.balancer = balancer;
    this.lost = lost;
    this.environment = copier.environment();
    this.wake = wake;
    this.commits = new TokenBucket(environment, COPIES_A_SECOND);
    this.fleet = watch.current();
    this.sweep = new Sweep(namespace);
  }

  void lookAt(SegmentId id) {
    notes.add(() -> examine(id));
  }

  /** Has a copy verified, and made again if need be. One of an open segment waits for the seal. */
  void suspect(SegmentId id, String node) {
    notes.add(
        () -> {
          suspects.computeIfAbsent(id, _ -> new HashSet<>()).add(node);
          examine(id);
        });
  }

  /** Whether a new copy may be about to be listed. True from before its fetch until it is. */
  boolean hasInHand(SegmentId id) {
    return inHand.contains(id);
  }

  CompletableFuture<Repair.Progress> progress() {
    var progress = new CompletableFuture<Repair.Progress>();
    notes.add(
        () -> {
          noticeFleet();
          boolean surveying = sweepAgain || !sweep.isOver();
          progress.complete(new Repair.Progress(backlog.totals(), surveying));
        });
    wake.raise();
    return progress;
  }

  Repair.Missing missing() {
    return backlog.totals();
  }

  void work() {
    noticeFleet();
    for (Runnable note; (note = notes.poll()) != null; ) {
      note.run();
    }
    if (sweep.isOver() && sweepAgain) {
      sweep = new Sweep(namespace);
      sweepAgain = false;
    }
    sweep.advance(
        segment -> {
          if (!Diagnosis.isPlainlyHealthy(segment, fleet) || backlog.contains(segment.id())) {
            examine(segment.id());
          } else {
            balancer.see(segment, fleet);
          }
        });
    if (copysets.keepUp(fleet) && !watch.isQuietTime()) {
      if (!running.hasRepairs()) {
        balancer.plan(fleet, this::examine);
      }
      dispatch();
    }
  }

  private void noticeFleet() {
    Fleet now = watch.current();
    sweepAgain |= !fleet.isSameAs(now.table(), now.copysets(), now.gone());
    fleet = now;
  }

  /** Brings the count up to date, and queues the segment if something can be done for it. */
  private Optional<Remedy> examine(SegmentId id) {
    if (inHand.contains(id)) {
      return Optional.empty();
    }
    StoredSegment segment = namespace.segment(id);
    suspects.computeIfPresent(
        id,
        (_, nodes) -> {
          nodes.retainAll(segment == null ? List.of() : segment.nodes());
          return nodes.isEmpty() ? null : nodes;
        });
    Optional<Remedy> remedy = Optional.empty();
    if (segment instanceof Sealed sealed) {
      remedy = diagnose(sealed);
    } else {
      backlog.remove(id);
      if (segment == null) {
        lost.remove(id);
      }
    }
    if (remedy.isPresent()) {
      queue.add(id, remedy.get().urgency(), remedy.get().target().name());
    } else {
      queue.remove(id);
      failures.remove(id);
      balancer.forget(id);
      if (segment instanceof Sealed sealed && !backlog.contains(id)) {
        balancer.see(sealed, fleet);
      }
    }
    return remedy;
  }

  private Optional<Remedy> diagnose(Sealed segment) {
    SegmentId id = segment.id();
    int failed = failures.getOrDefault(id, 0);
    boolean keepsFailing = failed >= FAILURES_BEFORE_LEAVING_A_NODE;
    var diagnosis =
        new Diagnosis(segment, fleet, suspects.getOrDefault(id, Set.of()), keepsFailing);
    backlog.record(id, diagnosis.soundCopies(), segment.frames().length());
    if (diagnosis.isLost()) {
      lost.add(id);
    } else {
      lost.remove(id);
    }
    // The same draw each time, so that its turn at one node is not a reason to queue at another.
    return diagnosis
        .remedy(new SplittableRandom(id.random() + failed))
        .or(() -> balancer.moveOf(id).flatMap(move -> diagnosis.moveTo(move.copyset())));
  }

  /** Each is examined afresh, which either begins it, or moves it to a line that has no room. */
  private void dispatch() {
    for (var next = queue.next(this::hasRoom); !next.isEmpty(); next = queue.next(this::hasRoom)) {
      for (SegmentId id : next) {
        if (!commits.tryAcquire()) {
          return;
        }
        examine(id)
            .filter(remedy -> hasRoom(remedy.target().name(), remedy.urgency()))
            .ifPresent(this::begin);
      }
    }
  }

  private boolean hasRoom(String node, Urgency urgency) {
    return running.hasRoom(node, urgency) && !(urgency.isGentle() && fleet.isWaiting());
  }

  private void begin(Remedy remedy) {
    SegmentId id = remedy.segment().id();
    String target = remedy.target().name();
    queue.remove(id);
    inHand.add(id);
    running.add(remedy);
    // Cleared now rather than on success, lest a report that comes in meanwhile be cleared with it.
    suspects.getOrDefault(id, new HashSet<>()).remove(target);
    copier.apply(
        remedy,
        failures.getOrDefault(id, 0),
        succeeded -> {
          notes.add(() -> end(remedy, succeeded));
          wake.raise();
        });
  }

  private void end(Remedy remedy, boolean succeeded) {
    SegmentId id = remedy.segment().id();
    inHand.remove(id);
    running.remove(remedy);
    if (remedy.urgency().isGentle()) {
      balancer.stepEnded(id, succeeded);
    }
    if (succeeded || remedy.urgency().isGentle()) {
      failures.remove(id);
      examine(id);
      return;
    }
    if (remedy.isInPlace()) {
      suspects.computeIfAbsent(id, _ -> new HashSet<>()).add(remedy.target().name());
    }
    environment.after(RETRIES.after(failures.merge(id, 1, Integer::sum)), () -> lookAt(id));
  }
}
