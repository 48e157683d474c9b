package io.refloat.procedure.runner;

import io.refloat.environment.Environment;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.NotActiveException;
import io.refloat.procedure.core.DeadlineCredit;
import io.refloat.procedure.log.DamagedLogException;
import io.refloat.procedure.log.ProcedureLogPosition;
import io.refloat.procedure.log.ProcedureStore;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs procedures in one process. Of all runners on the same storage and directory, one is active
 * and the others follow its log. Nothing is kept on a local disk. Safe to use from any thread.
 */
public final class Runner<S, C, E> implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Runner.class);

  private final Context<S, C, E> context;
  private final Function<Engine<S, C, E>, Leader<S, C, E>> leaders;
  private final CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
  private final DeadlineCredit credit = new DeadlineCredit();
  private final Thread thread;
  private volatile Standby<S, C, E> standby;
  private volatile CompletableFuture<Engine<S, C, E>> active = new CompletableFuture<>();
  private volatile boolean closed;

  private Runner(Context<S, C, E> context, Function<Engine<S, C, E>, Leader<S, C, E>> leaders) {
    this.context = context;
    this.leaders = leaders;
    this.standby = new Standby<>(context, true);
    this.thread = context.environment().startDedicated("procedure-core", this::run);
  }

  /**
   * Starts as a standby, and returns at once. It waits for storage that is not yet there.
   *
   * @param leaders makes the leader, on the core's thread, each time that this process takes over
   */
  public static <S, C, E> Runner<S, C, E> start(
      Environment environment,
      SharedStorage storage,
      Domain<S, C, E> domain,
      Function<Engine<S, C, E>, Leader<S, C, E>> leaders,
      RunnerSettings settings) {
    var archive =
        new ProcedureStore<>(environment, storage, settings.layout(), domain, settings.retention());
    return new Runner<>(
        new Context<>(environment, archive, settings, new RunnerCounters()), leaders);
  }

  /**
   * The way in to the present generation.
   *
   * @throws NotActiveException if this process is not active
   */
  public Engine<S, C, E> engine() {
    Engine<S, C, E> engine = activeEngine();
    if (engine == null) {
      throw new NotActiveException(context.settings().name() + " is not active");
    }
    return engine;
  }

  /** Completes when this process is active, which may be now; or fails if it stops first. */
  public CompletableFuture<Engine<S, C, E>> whenActive() {
    return active.copy();
  }

  public RunnerStatus status() {
    Engine<S, C, E> engine = activeEngine();
    ProcedureLogPosition read = standby.position();
    RunnerCounters counters = context.counters();
    return new RunnerStatus(
        engine != null,
        engine != null ? engine.generation() : read.generation(),
        engine != null ? context.settings().name() : read.writer(),
        counters.recordsRead.get(),
        counters.recordsWritten.get(),
        counters.appends.get(),
        counters.snapshotsWritten.get());
  }

  /**
   * Says that the process of the latest generation known here is dead, so that a standby need not
   * wait for its silence. If another has taken over meanwhile, that one is left alone.
   */
  public void takeOverNow() {
    if (activeEngine() == null) {
      standby.hurry();
    }
  }

  /**
   * The same for one generation, as {@link #status} gave it. A standby that is still reading old
   * logs may show a generation that is long over, and then this does nothing.
   */
  public void takeOverFrom(long generation) {
    standby.hurry(generation);
  }

  /** Says whether {@link #takeOverFrom} may be about to follow. */
  public void expectTakeover(boolean expected) {
    standby.setInDoubt(expected);
  }

  /**
   * Has the thread that follows the log show {@code reader} the state, between two reads. That
   * thread is the core's once this process is active. A reader that still waits then is dropped,
   * and so is one when the next comes. It must neither block nor change the state.
   */
  public void readAsStandby(Consumer<S> reader) {
    standby.show(reader);
  }

  /** How long ago this process last found more in the log as a standby. For the core's thread. */
  public Duration sinceLogWentOn() {
    return standby.sinceProgress();
  }

  /** Where a generation's entries are: its log, and the twin that it may have. */
  public List<StoragePath> logsOf(long generation) {
    return context.archive().layout().logsOf(generation);
  }

  /**
   * Completes after {@link #close}. Fails if the runner had to stop, as it does with a {@link
   * DamagedLogException}, or for a live procedure that it cannot decode.
   */
  public CompletableFuture<@Nullable Void> stopped() {
    return stopped.copy();
  }

  /** Hands over to a standby if this process is active, and stops. It leaves the storage open. */
  @Override
  public void close() {
    closed = true;
    Engine<S, C, E> engine = activeEngine();
    if (engine != null) {
      engine.resign("its process is stopping");
    } else {
      thread.interrupt();
    }
    if (!Thread.currentThread().equals(thread)) {
      stopped.exceptionally(_ -> null).join();
    }
  }

  private void run() {
    try {
      while (!closed) {
        lead(standby.awaitClaim());
      }
    } catch (InterruptedException e) {
      log.debug("Interrupted, and so stopping");
    } catch (RuntimeException | Error e) {
      log.error("Procedures cannot go on in this process", e);
      active.completeExceptionally(e);
      stopped.completeExceptionally(e);
    } finally {
      active.completeExceptionally(
          new NotActiveException(context.settings().name() + " has stopped"));
      stopped.complete(null);
    }
  }

  private void lead(Claim<S, C, E> claim) throws InterruptedException {
    Optional<Resignation<S, C, E>> resignation;
    try (LogWriter _ = claim.log()) {
      resignation =
          new LeaderLoop<>(context, claim, leaders)
              .run(credit, this::becameActive, this::becameStandby);
    }
    if (resignation.isPresent()) {
      resignation.get().secure(() -> closed);
    }
  }

  private void becameActive(Engine<S, C, E> engine) {
    active.complete(engine);
    if (closed) {
      engine.resign("its process is stopping");
    }
  }

  private void becameStandby() {
    standby = new Standby<>(context, false);
    if (active.isDone()) {
      active = new CompletableFuture<>();
    }
  }

  private @Nullable Engine<S, C, E> activeEngine() {
    CompletableFuture<Engine<S, C, E>> now = active;
    return now.isDone() && !now.isCompletedExceptionally() ? now.resultNow() : null;
  }
}
