package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.log.LogReplayer;
import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.procedure.log.ProcedureStore;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the log, and decides when to take over. Deciding wrongly costs time and never safety, but
 * trouble of the standby's own is still not held against the active process.
 */
final class Standby<S, C, E> {
  private static final Logger log = LoggerFactory.getLogger(Standby.class);
  private static final long NOBODY = -1;
  private static final int MAX_PATIENCE_FACTOR = 8;

  /**
   * The patience is this many times a silence that proved harmless, and grows no more than that.
   */
  private static final int SLOWDOWN = 3;

  /** A single look, however long it took, counts for at most this share of the patience. */
  private static final int MIN_LOOKS = 4;

  /** While storage answers but the log cannot be read, time counts this many times less. */
  private static final int BLIND_DISCOUNT = 3;

  /** A read cannot be woken, so they are this much shorter while a verdict is awaited. */
  private static final int QUICKER_IN_DOUBT = 10;

  private final Context<S, C, E> context;
  private final Environment environment;
  private final ProcedureStore<S, C, E> archive;
  private final Duration poll;
  private final boolean freshProcess;
  private final long createdAt;

  /** The generation whose process we have been told is dead. */
  private final AtomicLong knownDead = new AtomicLong(NOBODY);

  private final AtomicReference<@Nullable Consumer<S>> reader = new AtomicReference<>();
  private volatile ProcedureLogPosition position = ProcedureLogPosition.START;
  private volatile long latest = NOBODY;
  private volatile boolean deadBeforeKnown;
  private volatile boolean isInDoubt;
  private Duration silence = Duration.ZERO;
  private boolean troubled;

  /** The last generation whose log it has read as far as that then went. */
  private long caughtUpWith = NOBODY;

  /** The longest silence of late after which the log went on. */
  private long survivedNanos;

  private long progressAt;

  /** The last generation that had a log when it began, which may never have been claimed. */
  private long lastLogAtStart;

  private long listedAt;

  /** One that is not in a {@code freshProcess} has just stepped down, and lets others go first. */
  Standby(Context<S, C, E> context, boolean freshProcess) {
    this.context = context;
    this.environment = context.environment();
    this.archive = context.archive();
    this.poll = context.settings().heartbeat().dividedBy(3);
    this.freshProcess = freshProcess;
    this.createdAt = environment.nanos();
    this.progressAt = createdAt;
  }

  /** How far it has read. For any thread. */
  ProcedureLogPosition position() {
    return position;
  }

  /** Takes over from the generation that it now knows, without waiting. For any thread. */
  void hurry() {
    long known = latest;
    if (known == NOBODY) {
      deadBeforeKnown = true;
    } else {
      knownDead.set(known);
    }
  }

  /** Takes over without waiting, if {@code generation} is the latest. For any thread. */
  void hurry(long generation) {
    knownDead.accumulateAndGet(generation, Math::max);
  }

  void setInDoubt(boolean inDoubt) {
    isInDoubt = inDoubt;
  }

  /** See {@link Runner#readAsStandby}. */
  void show(Consumer<S> next) {
    reader.set(next);
  }

  Duration sinceProgress() {
    return environment.since(progressAt);
  }

  /** Returns once this process has taken over. */
  Claim<S, C, E> awaitClaim() throws InterruptedException {
    try (LogReplayer<S, C, E> replica = load()) {
      while (!Thread.interrupted()) {
        try {
          boolean isDue = follow(replica);
          showState(replica);
          Optional<Claim<S, C, E>> claim = isDue ? takeOver(replica) : Optional.empty();
          if (claim.isPresent()) {
            return claim.get();
          }
        } catch (StorageException e) {
          silence = Duration.ZERO;
          restAfter(e);
        }
      }
    }
    throw new InterruptedException();
  }

  private void showState(LogReplayer<S, C, E> replica) {
    Consumer<S> next = reader.getAndSet(null);
    try {
      if (next != null) {
        next.accept(replica.ledger().state());
      }
    } catch (RuntimeException e) {
      log.error("A bug in a standby's reader of the state", e);
    }
  }

  private LogReplayer<S, C, E> load() throws InterruptedException {
    while (true) {
      try {
        long first = archive.latestGeneration();
        lastLogAtStart = archive.layout().logs(archive.storage()).stream().reduce(first, Math::max);
        listedAt = environment.nanos();
        var replica = new LogReplayer<>(archive, context.counters().recordsRead::addAndGet);
        latest = first;
        log.info(
            "Following the log from index {}, {} ms after starting",
            replica.position().index(),
            environment.since(createdAt).toMillis());
        if (deadBeforeKnown) {
          knownDead.set(first);
        }
        return replica;
      } catch (StorageException e) {
        restAfter(e);
      }
    }
  }

  /** Reads on, and says whether it is time to take over. */
  private boolean follow(LogReplayer<S, C, E> replica) throws InterruptedException {
    long start = environment.nanos();
    // A snapshot or a lost takeover moves the replica too, and the read may fail.
    position = replica.lastRead();
    // The rest is read after the fence. Looking for a dead writer would only wait for its rack.
    if (isKnownDead() && caughtUpWith == latest) {
      return true;
    }
    LogReplayer.Found found;
    try {
      found =
          replica.read(
              isKnownDead() ? Duration.ZERO : isInDoubt ? poll.dividedBy(QUICKER_IN_DOUBT) : poll);
      troubled = false;
    } catch (StorageException e) {
      restAfter(e);
      caughtUpWith = NOBODY;
      // Some logs cannot be read until they are fenced. If we are cut off, this throws.
      return !anotherHasClaimed()
          && !replica.skipToSnapshot()
          && hasWaitedEnough(environment.since(start).dividedBy(BLIND_DISCOUNT));
    }
    position = replica.lastRead();
    latest = Math.max(latest, replica.generation());
    return switch (found) {
      case PROGRESS -> {
        noteSurvivedSilence();
        silence = Duration.ZERO;
        yield false;
      }
      // The writer cannot reach all of storage. That counts against it only while we can.
      case PLEA -> !anotherHasClaimed() && hasWaitedEnough(environment.since(start));
      case NOTHING -> {
        caughtUpWith = replica.generation();
        if (caughtUpWith < latest) {
          replica.lookForEndInOtherLog();
        }
        yield hasWaitedEnough(environment.since(start));
      }
      case END -> isVacant(replica);
    };
  }

  /** On a starved machine a takeover brings a colder process, and no more processors. */
  private void noteSurvivedSilence() {
    long halfLife = context.settings().timeouts().giveUp().toNanos();
    double faded =
        survivedNanos * Math.pow(0.5, (double) environment.since(progressAt).toNanos() / halfLife);
    survivedNanos = Math.max((long) faded, silence.toNanos());
    progressAt = environment.nanos();
  }

  private boolean hasWaitedEnough(Duration look) {
    long usual = context.settings().timeouts().takeover().toNanos();
    Duration patience =
        Duration.ofNanos(Math.clamp(SLOWDOWN * survivedNanos, usual, SLOWDOWN * usual));
    Duration most = Duration.ofNanos(usual / MIN_LOOKS);
    silence = silence.plus(look.compareTo(most) < 0 ? look : most);
    // Each claim that came to nothing earns the next more time, so slow takers do not duel for
    // ever.
    long factor = Math.clamp(latest - position.generation(), 1, MAX_PATIENCE_FACTOR);
    return isKnownDead() || silence.compareTo(patience.multipliedBy(factor)) >= 0;
  }

  /** A log has ended: either it has a successor, or its writer resigned. */
  private boolean isVacant(LogReplayer<S, C, E> replica) throws InterruptedException {
    if (latest > replica.generation() || anotherHasClaimed()) {
      replica.nextLog();
      return false;
    }
    if (!freshProcess
        && environment.since(createdAt).compareTo(context.settings().timeouts().takeover()) < 0) {
      environment.sleep(poll);
      return false;
    }
    return true;
  }

  private boolean isKnownDead() {
    boolean ourOwnLog = freshProcess && position.writer().equals(context.settings().name());
    return knownDead.get() == latest || (ourOwnLog && position.generation() == latest);
  }

  private boolean anotherHasClaimed() {
    long now = archive.latestGeneration();
    if (now <= latest) {
      return false;
    }
    latest = now;
    silence = Duration.ZERO;
    return true;
  }

  private Optional<Claim<S, C, E>> takeOver(LogReplayer<S, C, E> replica)
      throws InterruptedException {
    silence = Duration.ZERO;
    // A taker that woke late may have left a log under a name that had long been dropped.
    if (anotherHasClaimed() || (replica.generation() < latest && replica.skipToSnapshot())) {
      return Optional.empty();
    }
    // If part of the log is lost, a writer that still lives has the only copy of the state.
    if (troubled || !isKnownDead()) {
      replica.readAheadOfFence();
    }
    log.info("Taking over from generation {}", latest);
    return new Takeover<>(context, this::knownAgeOfLog).attempt(latest, replica);
  }

  private Duration knownAgeOfLog(long generation) {
    return generation <= lastLogAtStart ? environment.since(listedAt) : Duration.ZERO;
  }

  private void restAfter(StorageException trouble) throws InterruptedException {
    environment.sleep(poll);
    if (!troubled) {
      log.warn("Waiting for shared storage: {}", trouble.getMessage());
    }
    troubled = true;
  }
}
