package io.refloat.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.environment.ClusterInstant;
import io.refloat.environment.TimeSteps;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.edit.EditBuilder;
import io.refloat.shard.edit.HorizonEdit;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.expiry.Horizon;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.expiry.WriterLags;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.WriterLag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs a shard's {@linkplain Horizon horizons}, so that a cell which was once hidden for its age
 * never comes back, whatever any clock does. There is one rule: no answer leaves out such a cell,
 * and no rewrite drops one, before a horizon that hides it is durable.
 *
 * <p>A horizon is an edit, so every later owner of the rows gets it as it gets a delete. It is
 * logged only when a cell needs it, and never lies ahead of the time, so nobody waits for one to
 * pass. journal/decisions/horizons.md has the options.
 */
final class HorizonKeeper {
  /** The shard's edits. Used only under the lock. */
  interface Edits {
    boolean isStopped();

    Sequence next();

    CompletableFuture<Outcome> log(HorizonEdit edit);
  }

  /**
   * The horizons so far, of which the last may be in flight.
   *
   * @param coveredBelow by family id: the horizons hide every put of the shard below this
   * @param durable becomes true once all of them are, or false if the shard is abandoned
   */
  private record Logged(
      Horizons horizons, Map<Integer, Long> coveredBelow, CompletableFuture<Boolean> durable) {}

  /** So that a writer that stays behind costs one more edit a second in the same rows. */
  private static final long LAG_SLACK_MICROS = 1_000_000;

  /** With so many lags, a shard joins those of different rows, and takes in the rows between. */
  private static final int MOST_LAGS_APART = 8;

  private final ShardHost host;
  private final ShardSchema schema;
  private final KeyRange range;
  private final Lock lock;
  private final Edits edits;

  // Written under the lock.
  private volatile Logged logged;
  private volatile TimeSteps steps;

  /** By family id: the last horizon of the rows that no lag reaches. */
  private final Map<Integer, Long> besideLags = new ConcurrentHashMap<>();

  /** Its cells may come from a release that hid them without logging anything. */
  private volatile boolean owesFirstHorizon;

  /**
   * @param lock the one under which the shard makes its edits
   */
  HorizonKeeper(
      ShardHost host,
      ShardSchema schema,
      OpenSpec opening,
      Horizons inherited,
      Lock lock,
      Edits edits) {
    this.host = host;
    this.schema = schema;
    schema.follow(inherited.lags());
    this.range = opening.range();
    this.lock = lock;
    this.edits = edits;
    logged = new Logged(inherited, Map.of(), completedFuture(true));
    steps = host.now().steps();
    owesFirstHorizon =
        inherited.all().isEmpty()
            && !(opening.files().isEmpty() && opening.inheritances().isEmpty());
  }

  Horizons horizons() {
    return logged.horizons();
  }

  /** For a request that has chosen the edits that it sees. */
  Expiry expiry() {
    if (!horizons().lags().all().isEmpty()
        && schema.get().families().stream().anyMatch(it -> isHeldUp(it, host.expiry()))) {
      raiseAndCommit(this::raiseBesideLags);
    }
    // Taken before the time, or one that is logged in between would seem to be ahead of it.
    Horizons horizons = horizons();
    var expiry = new Expiry(schema.get(), host.expiry(), horizons);
    if (expiry.now().steps().count() == steps.count()) {
      return expiry;
    }
    watchTime();
    return expiry();
  }

  /**
   * For the rest of a row, as its first piece saw it.
   *
   * @param kept that of the piece, if it was kept. Under a lag the horizons are soon replaced, and
   *     on a last machine the steps
   */
  Expiry expiryAsOf(Sequence firstPiece, long firstMicros, PinnedMemtables.@Nullable Ageing kept) {
    Schema present = schema.get();
    return new Expiry(
        present,
        new ClusterInstant(firstMicros, kept != null ? kept.steps() : host.now().steps()),
        kept != null && present.hasLags()
            ? kept.horizons()
            : horizons().only(it -> !firstPiece.isBefore(it.loggedAt())));
  }

  /**
   * Logs a horizon, unless the earlier ones hide all that a request has hidden.
   *
   * @return false if it cannot, because the time has just gone back or the shard is closing
   */
  boolean tryToCover(Expiry used) {
    if (isCovered(used)) {
      return true;
    }
    lock.lock();
    try {
      if (!isCovered(used)) {
        // Not the request's own time, which is no judge of the puts that have come since.
        raiseTo(host::expiry);
      }
      return isCovered(used);
    } finally {
      lock.unlock();
    }
  }

  /**
   * The same for a request that must otherwise be sent again.
   *
   * @throws CancellationException if it cannot
   */
  void cover(Expiry used) {
    if (!tryToCover(used)) {
      throw new CancellationException("the expiry of a cell cannot be logged just now");
    }
  }

  /** True once the horizons so far are durable, or false if the shard is abandoned first. */
  CompletableFuture<Boolean> durable() {
    return logged.durable();
  }

  /**
   * Takes in the puts of an edit, under the lock and before any read can see them.
   *
   * @return whether one lies below a horizon, which does not hide it
   */
  boolean notePuts(EditBuilder edit) {
    Logged before = logged;
    Map<Integer, Long> covered = before.coveredBelow();
    Map<Integer, Long> lower = covered.isEmpty() ? covered : edit.lowestPutsBelow(covered);
    if (lower.isEmpty()) {
      return false;
    }
    var lowered = new HashMap<>(covered);
    lowered.putAll(lower);
    logged = new Logged(before.horizons(), lowered, before.durable());
    return true;
  }

  /** Logs how far an edit's sender is behind, under the lock and before the edit itself. */
  void noteSender(EditBuilder edit) {
    for (WriterLag lag : edit.lagsOfSender()) {
      WriterLags known = horizons().lags();
      if (!known.cover(lag)) {
        WriterLag wider =
            known.all().stream()
                .filter(
                    it -> known.all().size() >= MOST_LAGS_APART || it.rows().overlaps(lag.rows()))
                .reduce(lag.withSlack(LAG_SLACK_MICROS), WriterLag::absorbing);
        log(new Horizons(List.of(), new WriterLags(List.of(wider))), logged.coveredBelow());
        schema.follow(horizons().lags());
      }
    }
  }

  /** Lets a compaction drop what has certainly expired, whether or not a read has met it. */
  void raiseToAgreedTime() {
    raiseAndCommit(() -> raiseTo(host::agreed));
  }

  /** Logs what has expired unread, where the time is about to show it again. Cheap otherwise. */
  void watchTime() {
    if (owesFirstHorizon || !host.now().steps().equals(steps)) {
      raiseAndCommit(this::watchTimeUnderLock);
    }
  }

  /** Every change comes here before its edit, so all puts so far were made under the old steps. */
  private void watchTimeUnderLock() {
    ClusterInstant now = host.now();
    long stepBack = steps.shiftMicros() - now.steps().shiftMicros();
    if (stepBack > 0) {
      raiseTo(() -> new ClusterInstant(now.micros() + stepBack, steps));
    } else if (owesFirstHorizon) {
      raiseTo(host::expiry);
    }
    steps = now.steps();
    besideLags.clear();
    owesFirstHorizon = false;
  }

  private void raiseAndCommit(Runnable raise) {
    lock.lock();
    try {
      raise.run();
    } finally {
      lock.unlock();
    }
    if (!durable().isDone()) {
      host.commitLog();
    }
  }

  private boolean isCovered(Expiry used) {
    return used.hasHiddenOnlyBelow(logged.coveredBelow());
  }

  /** The time is read after the schema, since it is a confirmed one only under a limit on age. */
  private void raiseTo(Supplier<ClusterInstant> clock) {
    if (edits.isStopped()) {
      return;
    }
    List<FamilySpec> families = schema.get().families();
    ClusterInstant time = clock.get();
    var covered = new HashMap<>(logged.coveredBelow());
    var raised = new ArrayList<Horizon>();
    for (FamilySpec family : families) {
      long oldestKept = family.oldestKept(time);
      if (oldestKept > covered.getOrDefault(family.id(), 0L)) {
        covered.put(family.id(), oldestKept);
        raised.add(new Horizon(family.id(), range, edits.next(), oldestKept));
      }
    }
    if (!raised.isEmpty()) {
      log(new Horizons(raised), covered);
    }
  }

  /**
   * Whether a lag holds the family's limit back, and the other rows are due a horizon. After a
   * raised limit, that lies below the last.
   */
  private boolean isHeldUp(FamilySpec family, ClusterInstant time) {
    long due = family.oldestKeptWithoutLags(time);
    return due > family.oldestKept(time)
        && Math.abs(due - besideLags.getOrDefault(family.id(), 0L))
            > family.unit().atOrAfter(LAG_SLACK_MICROS);
  }

  /**
   * The time hides cells by one limit for the whole shard, which waits for its slowest writer. So
   * the cells of all other rows are hidden by horizons alone.
   */
  private void raiseBesideLags() {
    if (edits.isStopped()) {
      return;
    }
    List<FamilySpec> families = schema.get().families();
    ClusterInstant time = host.expiry();
    for (FamilySpec family : families) {
      if (isHeldUp(family, time)) {
        long due = family.oldestKeptWithoutLags(time);
        List<Horizon> raised =
            family.rowsWithoutLags(range, time).stream()
                .map(rows -> new Horizon(family.id(), rows, edits.next(), due))
                .toList();
        if (!raised.isEmpty()) {
          log(new Horizons(raised), logged.coveredBelow());
        }
        besideLags.put(family.id(), due);
      }
    }
  }

  private void log(Horizons added, Map<Integer, Long> covered) {
    CompletableFuture<Boolean> durable =
        edits.log(new HorizonEdit(added)).thenApply(Outcome.Decided.class::isInstance);
    logged = new Logged(horizons().plus(added), covered, durable);
  }
}
