package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Signal;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.core.Batch;
import io.refloat.procedure.core.DeadlineCredit;
import io.refloat.procedure.core.ProcedureExecutor;
import io.refloat.procedure.core.StateLostException;
import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageProbe;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The core's thread, for as long as one generation is active. Heartbeats come from this thread too,
 * or for a limited time from its {@link HeartbeatWriter}, so a core that hangs is replaced.
 */
final class LeaderLoop<S, C, E> {
  private static final Logger log = LoggerFactory.getLogger(LeaderLoop.class);
  private static final int WORK_PER_TURN = 512;

  /** What is decided early in a run of heavy work need not wait for the rest. */
  private static final long TURN_NANOS = Duration.ofMillis(10).toNanos();

  private static final int FULL_BATCH_BYTES = 1 << 20;
  private static final int MAX_FALSE_STARTS = 5;

  /** Of the time between heartbeats. A standby waits for ten of the usual. */
  static final int MOST_STRETCH = 3;

  private final Context<S, C, E> context;
  private final Environment environment;
  private final Claim<S, C, E> claim;
  private final Signal signal;
  private final Inbox<S, C, E> inbox;
  private final StorageProbe probe;
  private final GroupCommit<E> commits;
  private final Leader<S, C, E> leader;
  private final Metrics.Timer turns;
  private final Snapshotter<S, C, E> snapshotter;
  private final LogRescue<S, C, E> rescue;
  private final LogSeparation separation;

  /** The ledger's clock less the environment's. */
  private final long clockOffset;

  private boolean hasLostState;

  LeaderLoop(
      Context<S, C, E> context,
      Claim<S, C, E> claim,
      Function<Engine<S, C, E>, Leader<S, C, E>> leaders) {
    this.context = context;
    this.environment = context.environment();
    this.claim = claim;
    this.signal = new Signal(environment);
    this.inbox = new Inbox<>(claim.generation(), signal::raise);
    this.leader = leaders.apply(inbox);
    this.probe = context.archive().probe(environment);
    this.commits = new GroupCommit<>(context, claim, signal, this::isCutOff);
    this.turns =
        environment
            .metrics()
            .timer(
                "refloat_procedure_turn_seconds",
                "One turn of the coordinator's core, for which a recovery would wait.");
    this.clockOffset = claim.ledger().clock() - environment.nanos();
    this.snapshotter = new Snapshotter<>(context, claim);
    this.rescue = new LogRescue<>(context, claim, snapshotter);
    this.separation = new LogSeparation(context, claim, snapshotter);
  }

  /**
   * Returns when the generation is over, with its ledger if that is just what it has logged. {@code
   * onActive} is called once the leader has begun.
   */
  Optional<Resignation<S, C, E>> run(
      DeadlineCredit credit, Consumer<Engine<S, C, E>> onActive, Runnable onInactive)
      throws InterruptedException {
    String ending = "its process is stopping";
    Optional<Resignation<S, C, E>> resignation = Optional.empty();
    try (probe;
        snapshotter;
        rescue;
        separation) {
      var core =
          new ProcedureExecutor<>(
              claim.ledger(), leader, credit, (where, bug) -> log.error("A bug in {}", where, bug));
      ending = serve(core, onActive);
      ProcedureLogPosition end = logWhatIsLeft(core);
      if (!hasLostState) {
        resignation = Optional.of(new Resignation<>(context, claim.ledger(), end));
      }
      // This tells the standbys not to wait.
      context.fence().fence(claim.generation(), 0);
      log.info("Generation {} has resigned: {}", claim.generation(), ending);
    } catch (StorageException e) {
      ending = "it cannot write its log (" + e.getMessage() + ")";
      log.warn("Generation {} is over: {}", claim.generation(), ending);
    } finally {
      onInactive.run();
      inbox.close(ending);
      leader.end();
    }
    return resignation;
  }

  /**
   * A standby acts on this only while it has storage itself, so it need not outlast an election.
   */
  private boolean isCutOff() {
    return probe.unansweredFor().compareTo(context.settings().timeouts().silence()) > 0;
  }

  /** Works until there is a reason to resign, and returns it. */
  private String serve(ProcedureExecutor<S, C, E> core, Consumer<Engine<S, C, E>> onActive)
      throws InterruptedException {
    try (var _ = new HeartbeatWriter(context, commits)) {
      begin(core);
      // Not before: while a log is empty, standbys grow more patient with each claim that fails.
      commits.append(core.takeBatch());
      log.info("Active as generation {}", claim.generation());
      onActive.accept(inbox);
      while (inbox.resignation().isEmpty() || core.isBehind()) {
        long began = environment.nanos();
        release();
        core.setTime(clock(), environment.wallMicros());
        boolean workLeft = work(core);
        if (!claim.hasTwin() && context.mayTwinLog(claim.ledger())) {
          inbox.resign("the next generation can write its log twice");
        }
        turns.record(environment.since(began));
        if (commits.hasRoom() && (core.hasOutput() || !untilHeartbeat().isPositive())) {
          long index = commits.append(core.takeBatch());
          if (!core.isBehind()) {
            rescue.copyIfWanted(index);
          }
        } else if (!workLeft) {
          signal.await(rest(core));
        }
      }
      return inbox.resignation().orElseThrow();
    } catch (StateLostException e) {
      log.error(
          "A bug has cost generation {} its state, which will be read afresh",
          claim.generation(),
          e);
      hasLostState = true;
      return e.toString();
    }
  }

  /** A leader that cannot begin never will, and each try leaves one more log for all to read. */
  private void begin(ProcedureExecutor<S, C, E> core) {
    AtomicLong falseStarts = context.counters().falseStarts;
    core.setTime(clock(), environment.wallMicros());
    try {
      core.begin();
    } catch (StateLostException e) {
      if (falseStarts.incrementAndGet() < MAX_FALSE_STARTS) {
        throw e;
      }
      throw new IllegalStateException(
          "the leader failed to begin " + falseStarts + " times in a row", e);
    }
    falseStarts.set(0);
  }

  /** One turn, shared between requests and steps. True if it may go straight on. */
  private boolean work(ProcedureExecutor<S, C, E> core) {
    long end = environment.nanos() + TURN_NANOS;
    for (int done = 0; done < WORK_PER_TURN && environment.nanos() - end < 0; done++) {
      boolean delivered = hasRoom(core) && inbox.deliver(core);
      if (core.isBehind()) {
        return delivered; // so that no batch or effect waits for the next change to be applied
      }
      boolean worked = hasRoom(core) && core.work();
      if (!delivered && !worked) {
        return false;
      }
    }
    return true;
  }

  private boolean hasRoom(ProcedureExecutor<S, C, E> core) {
    return core.batchBytes() < FULL_BATCH_BYTES;
  }

  private void release() {
    for (Batch<E> batch = commits.takeDurable(); batch != null; batch = commits.takeDurable()) {
      context.counters().recordsWritten.addAndGet(batch.records());
      context.counters().appends.incrementAndGet();
      snapshotter.onDurable(batch, commits.durableIndex());
      rescue.onDurable(commits.durableIndex());
      if (!batch.effects().isEmpty()) {
        perform(batch);
      }
      batch.replies().forEach(Runnable::run);
    }
  }

  private void perform(Batch<E> batch) {
    try {
      leader.perform(batch.effects());
    } catch (RuntimeException e) {
      log.error("Effects may have been lost, so they are left to the next generation", e);
      inbox.resign("performing effects threw " + e);
    }
  }

  /** Returns the end of the log, once that is durable. */
  private ProcedureLogPosition logWhatIsLeft(ProcedureExecutor<S, C, E> core)
      throws InterruptedException {
    commits.append(core.takeBatch());
    for (release(); !commits.isEmpty(); release()) {
      signal.await(context.settings().heartbeat());
    }
    return claim.positionAt(commits.durableIndex(), context.settings().name());
  }

  private Duration rest(ProcedureExecutor<S, C, E> core) {
    Duration longest = commits.hasRoom() ? untilHeartbeat() : context.settings().heartbeat();
    return Duration.ofNanos(Math.max(Math.min(core.nextDue() - clock(), longest.toNanos()), 1));
  }

  private Duration untilHeartbeat() {
    return environment
        .stretched(context.settings().heartbeat(), MOST_STRETCH)
        .minus(commits.sinceLastAppend());
  }

  private long clock() {
    return environment.nanos() + clockOffset;
  }
}
