package io.refloat.fileservice.repair;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Decides what is repaired when. One thread does all of it, in {@link #work}, which never waits;
 * the other methods only leave it a note. It looks at a segment when that changes, and when the
 * fleet does at those that it knows something of, or that {@link AilingPlacements} hands it.
 */
final class RepairScheduler {
  /** Each takes the leader a call, a thread and a part of a command. */
  private static final int COPIES_A_SECOND = 2_000;

  /** Some milliseconds' work, after which notes are read again. */
  private static final int EXAMINED_IN_A_STEP = 500;

  private static final Backoff RETRIES = new Backoff(Duration.ofMillis(200), Duration.ofMinutes(1));

  private static final Duration AVOID_SLOW_NODE_FOR = Duration.ofSeconds(30);

  private final Namespace namespace;
  private final Environment environment;
  private final FileNodeTracker watch;
  private final RepairExecutor copier;
  private final CopysetKeeper copysets;
  private final DiskBalancer balancer;
  private final LostSegments lost;
  private final Signal wake;
  private final Queue<Runnable> notes = new ConcurrentLinkedQueue<>();
  private final Set<SegmentId> inHand = new HashSet<>();
  private final UnderReplicatedSegments backlog;
  private final RepairQueue queue = new RepairQueue();
  private final AilingPlacements ailing;

  private final TokenBucket commits;
  private final Map<SegmentId, CopyObservations> evidence = new HashMap<>();
  private final RunningFetches running = new RunningFetches();
  private final Map<String, Long> slowAtNanos = new HashMap<>();

  /** Those in hand whose try is to be given up. The copier's threads read it. */
  private final Set<SegmentId> outdated = ConcurrentHashMap.newKeySet();

  private FileNodeSnapshot fleet;
  private boolean isReviewed;

  RepairScheduler(
      Namespace namespace,
      FileNodeTracker watch,
      CopysetKeeper copysets,
      DiskBalancer balancer,
      LostSegments lost,
      RepairExecutor copier,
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
    this.backlog = new UnderReplicatedSegments(namespace, fleet);
    this.ailing = new AilingPlacements(namespace, queue);
  }

  /** A segment has been sealed or moved. Nearly all are new files, which need no diagnosis. */
  void placed(Sealed segment) {
    notes.add(
        () -> {
          SegmentId id = segment.id();
          if (segment.nodes().size() == RepairPlanner.COPIES
              && RepairPlanner.isPlainlyHealthy(segment.nodes(), fleet)
              && !evidence.containsKey(id)
              && !lost.contains(id)) {
            balancer.see(segment, fleet);
          } else {
            examine(id);
          }
        });
  }

  void lookAt(SegmentId id) {
    notes.add(() -> examine(id));
  }

  /** Has a copy verified, and made again if need be. One of an open segment waits for the seal. */
  void suspect(SegmentId id, String node) {
    notes.add(
        () -> {
          revise(id, known -> known.suspecting(node));
          examine(id);
        });
  }

  /** Keeps in mind that a node has a copy, or a part of one, on which the catalog may not count. */
  void found(SegmentId id, String node) {
    notes.add(() -> noteStray(id, node));
  }

  /**
   * Forgets the strays that a node turns out not to have. Only those that are known by now are
   * judged, so this must be called before the node is asked.
   *
   * @param held completes with at least all of its unlisted copies, or never
   */
  void checkStrays(String node, CompletableFuture<Set<SegmentId>> held) {
    notes.add(
        () -> {
          List<SegmentId> believed =
              evidence.keySet().stream().filter(id -> isStray(id, node)).toList();
          var _ = held.thenAccept(ids -> notes.add(() -> forgetStrays(node, believed, ids)));
        });
  }

  private void forgetStrays(String node, List<SegmentId> believed, Set<SegmentId> held) {
    for (SegmentId id : believed) {
      if (!held.contains(id) && isStray(id, node)) {
        revise(id, known -> known.withoutStray(node));
        examine(id);
      }
    }
  }

  private boolean isStray(SegmentId id, String node) {
    return evidenceOf(id).strays().contains(node);
  }

  /**
   * Says which of a node's unlisted copies may be deleted, and keeps the others in mind as sources.
   *
   * @param inventoried the nodes whose missing copies have all been reported here by now
   */
  CompletableFuture<List<SegmentId>> surplusAmong(
      String node, List<SegmentId> unlisted, Set<String> inventoried) {
    var answer = new CompletableFuture<List<SegmentId>>();
    notes.add(
        () -> {
          var surplus = new ArrayList<SegmentId>();
          unlisted.forEach(
              id -> {
                if (!(namespace.segment(id) instanceof Sealed segment)
                    || segment.nodes().contains(node)) {
                  return;
                }
                if (canSpare(segment, node, inventoried)) {
                  revise(id, known -> known.withoutStray(node));
                  surplus.add(id);
                } else {
                  noteStray(id, node);
                }
              });
          answer.complete(surplus);
        });
    wake.raise();
    return answer;
  }

  private void noteStray(SegmentId id, String node) {
    if (namespace.segment(id) instanceof Sealed segment
        && !segment.frames().isEmpty()
        && !segment.nodes().contains(node)
        && !isStray(id, node)) {
      revise(id, known -> known.withStray(node));
      startAfresh(id);
      examine(id);
    }
  }

  /** Whether a node's unlisted copy is good for nothing that the listed ones are not. */
  private boolean canSpare(Sealed segment, String node, Set<String> inventoried) {
    CopyObservations known = evidenceOf(segment.id());
    return hasAllCopies(segment, inventoried)
        && (segment.frames().isEmpty()
            || (known.verified()
                && !new RepairPlanner(segment, fleet, known).wouldWidenSpread(node)));
  }

  /** While a segment is in hand, an unlisted copy may be about to be listed. */
  private boolean hasAllCopies(Sealed segment, Set<String> inventoried) {
    Set<String> suspects = evidenceOf(segment.id()).suspects();
    return !inHand.contains(segment.id())
        && segment.nodes().stream()
                .filter(node -> inventoried.contains(node) && !suspects.contains(node))
                .count()
            >= RepairPlanner.COPIES;
  }

  CompletableFuture<Repair.Progress> progress() {
    var progress = new CompletableFuture<Repair.Progress>();
    notes.add(
        () -> {
          noticeFleet();
          boolean surveying = !isReviewed || ailing.isSurveying();
          progress.complete(new Repair.Progress(backlog.totals(), surveying));
        });
    wake.raise();
    return progress;
  }

  Repair.Missing missing() {
    return backlog.totals();
  }

  void work() {
    slowAtNanos.values().removeIf(at -> environment.since(at).compareTo(AVOID_SLOW_NODE_FOR) > 0);
    noticeFleet();
    for (Runnable note; (note = notes.poll()) != null; ) {
      note.run();
    }
    if (!isReviewed) {
      isReviewed = true;
      ailing.review(fleet, nodes -> balancer.see(nodes, fleet));
      ailing.revisit(evidence.keySet());
      ailing.revisit(lost.segments());
    }
    boolean mayBegin = copysets.keepUp(fleet) && !watch.isQuietTime();
    examineSome(mayBegin);
    if (mayBegin) {
      if (!running.hasRepairs()) {
        balancer.plan(fleet, this::examine);
      }
      dispatch();
    }
  }

  private void examineSome(boolean mayBegin) {
    for (int i = 0; i < EXAMINED_IN_A_STEP; i++) {
      Optional<SegmentId> next = ailing.next(fleet, mayBegin);
      if (next.isEmpty()) {
        return;
      }
      examine(next.get());
    }
    wake.raise();
  }

  private void noticeFleet() {
    FileNodeSnapshot now = watch.current();
    if (!fleet.isSameAs(now.table(), now.copysets(), now.givenUp(), now.silent())) {
      isReviewed = false;
      backlog.follow(now);
      noteReturns(Set.copyOf(now.returnedSince(fleet)));
    }
    fleet = now;
  }

  private void noteReturns(Set<String> returned) {
    if (returned.isEmpty()) {
      return;
    }
    for (SegmentId id : List.copyOf(evidence.keySet())) {
      if (namespace.segment(id) instanceof Sealed segment
          && Stream.concat(segment.nodes().stream(), evidenceOf(id).strays().stream())
              .anyMatch(returned::contains)) {
        startAfresh(id);
      }
    }
  }

  /**
   * The segment has a new source, of which its failures say nothing. They must lengthen no further
   * try or pause, and a try that they have lengthened may be waiting for a message that was lost.
   */
  private void startAfresh(SegmentId id) {
    if (inHand.contains(id) && evidenceOf(id).failures() > 0) {
      outdated.add(id);
    }
    revise(id, CopyObservations::withoutFailures);
  }

  /** Brings the count up to date, and queues the segment if something can be done for it. */
  private Optional<RepairTask> examine(SegmentId id) {
    if (inHand.contains(id)) {
      return Optional.empty();
    }
    StoredSegment segment = namespace.segment(id);
    revise(id, known -> segment == null ? CopyObservations.NONE : known.listedOn(segment.nodes()));
    Optional<RepairTask> remedy = Optional.empty();
    if (segment instanceof Sealed sealed) {
      remedy = diagnose(sealed);
    } else {
      backlog.remove(id);
      if (segment == null) {
        lost.remove(id);
      }
    }
    if (remedy.isPresent()) {
      queue.add(remedy.get());
    } else {
      queue.remove(id);
      revise(id, CopyObservations::withoutFailures);
      balancer.forget(id);
      if (segment instanceof Sealed sealed && isWhole(sealed)) {
        balancer.see(sealed, fleet);
      }
    }
    return remedy;
  }

  private boolean isWhole(Sealed segment) {
    return fleet.aliveAmong(segment.nodes()) - fleet.aliveAmong(evidenceOf(segment.id()).suspects())
        >= RepairPlanner.COPIES;
  }

  private Optional<RepairTask> diagnose(Sealed segment) {
    SegmentId id = segment.id();
    backlog.record(segment, evidenceOf(id).suspects());
    var diagnosis = new RepairPlanner(segment, fleet, evidenceOf(id), slowAtNanos.keySet());

    if (diagnosis.soundCopies() == 0 && !segment.frames().isEmpty() && !lost.contains(id)) {
      copier.inventories().lookForStrays();
    }
    if (diagnosis.isLost() && !lost.awaitsUnheardCopy(id, fleet)) {
      lost.add(id);
    } else {
      lost.remove(id);
    }
    // The same draw each time, so that its turn at one node is not a reason to queue at another.
    return diagnosis
        .remedy(new SplittableRandom(id.random() + evidenceOf(id).failures()))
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

  private boolean hasRoom(String node, RepairPriority urgency) {
    return running.hasRoom(node, urgency) && !(urgency.isGentle() && fleet.isWaiting());
  }

  private void begin(RepairTask remedy) {
    SegmentId id = remedy.segment().id();
    String target = remedy.target().name();
    queue.remove(id);
    inHand.add(id);
    running.add(remedy);
    // Cleared now rather than on success, lest a report that comes in meanwhile be cleared with it.
    revise(id, known -> known.trusting(target));
    long start = environment.nanos();
    copier.apply(
        remedy,
        evidenceOf(id).failures(),
        () -> outdated.contains(id),
        result -> {
          if (copier.nodes().isSlow(remedy, environment.since(start))) {
            notes.add(() -> slowAtNanos.put(target, environment.nanos()));
          }
          notes.add(() -> end(remedy, result));
          wake.raise();
        });
  }

  private void end(RepairTask remedy, RepairExecutor.Result result) {
    SegmentId id = remedy.segment().id();
    boolean succeeded = result == RepairExecutor.Result.MADE;
    inHand.remove(id);
    outdated.remove(id);
    running.remove(remedy);
    if (remedy.urgency().isGentle()) {
      balancer.stepEnded(id, succeeded);
    }
    if (succeeded) {
      revise(id, known -> known.after(remedy, fleet));
    }
    if (succeeded || remedy.urgency().isGentle()) {
      revise(id, CopyObservations::withoutFailures);
      examine(id);
      return;
    }
    if (remedy.isInPlace()) {
      revise(id, known -> known.suspecting(remedy.target().name()));
    }
    if (result == RepairExecutor.Result.LACKING) {
      revise(id, known -> known.withLacking(remedy.target()));
    }
    revise(id, CopyObservations::afterFailure);
    environment.after(RETRIES.after(evidenceOf(id).failures()), () -> lookAt(id));
  }

  private CopyObservations evidenceOf(SegmentId id) {
    return evidence.getOrDefault(id, CopyObservations.NONE);
  }

  private void revise(SegmentId id, UnaryOperator<CopyObservations> change) {
    CopyObservations now = change.apply(evidenceOf(id));
    evidence.compute(id, (_, _) -> now.equals(CopyObservations.NONE) ? null : now);
  }
}
