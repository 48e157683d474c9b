package io.refloat.procedure.testing;

import io.refloat.procedure.Domain;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.View;
import io.refloat.procedure.core.Batch;
import io.refloat.procedure.core.DeadlineCredit;
import io.refloat.procedure.core.ProcedureExecutor;
import io.refloat.procedure.core.StateLostException;
import io.refloat.procedure.runner.Inbox;
import io.refloat.procedure.state.EngineSnapshotFormat;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Retention;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The real core on the test's own thread, with a list for its log and a clock that moves only when
 * told to. Each batch holds at most one record, so that a crash can fall between any two.
 */
public final class Rig<S, C, E> {
  private final Domain<S, C, E> domain;
  private final Function<Engine<S, C, E>, Leader<S, C, E>> leaders;
  private final Retention retention;
  private final List<byte[]> log = new ArrayList<>();
  private final List<Throwable> bugs = new ArrayList<>();
  private long generations;
  private Generation current;

  /** One process's time as the active one. */
  private final class Generation {
    final Inbox<S, C, E> inbox = new Inbox<>(++generations, () -> {});
    final EngineState<S, C, E> ledger = readBack();
    final Leader<S, C, E> leader = leaders.apply(inbox);
    final ProcedureExecutor<S, C, E> core =
        new ProcedureExecutor<>(ledger, leader, new DeadlineCredit(), (_, bug) -> bugs.add(bug));
    boolean begun;
    long clock = ledger.clock();

    boolean work() {
      if (begun) {
        core.setTime(clock, clock / 1000);
        return inbox.deliver(core) || core.work();
      }
      begun = true;
      core.begin();
      return true;
    }
  }

  public Rig(Domain<S, C, E> domain, Function<Engine<S, C, E>, Leader<S, C, E>> leaders) {
    this(domain, leaders, Retention.DEFAULT);
  }

  public Rig(
      Domain<S, C, E> domain,
      Function<Engine<S, C, E>, Leader<S, C, E>> leaders,
      Retention retention) {
    this.retention = retention;
    this.domain = domain;
    this.leaders = leaders;
    this.current = new Generation();
  }

  /** The way in, until the next crash. Its work waits for {@link #next} or {@link #run}. */
  public Engine<S, C, E> engine() {
    return current.inbox;
  }

  /** The state and procedures as the core has them now. */
  public View<S> view() {
    return current.core.view();
  }

  /** Everything that the application's code has thrown. */
  public List<Throwable> bugs() {
    return List.copyOf(bugs);
  }

  /** Works until there is something to log or release; empty if nothing is left to do for now. */
  public Optional<Batch<E>> next() {
    return next(Long.MAX_VALUE);
  }

  /** The same, but also empty once so many pieces of work have given nothing. */
  public Optional<Batch<E>> next(long mostWork) {
    for (long done = 0; !current.core.hasOutput(); done++) {
      try {
        if (current.inbox.resignation().isPresent()) {
          crash();
        } else if (done == mostWork || !current.work()) {
          return Optional.empty();
        }
      } catch (StateLostException e) {
        bugs.add(e);
        persist(current.core.takeBatch());
        crash();
      }
    }
    return Optional.of(current.core.takeBatch());
  }

  public void persist(Batch<E> batch) {
    log.add(batch.bytes());
  }

  /** Lets out the effects and replies of a batch that has been persisted. */
  public void release(Batch<E> batch) {
    if (!batch.effects().isEmpty()) {
      current.leader.perform(batch.effects());
    }
    batch.replies().forEach(Runnable::run);
  }

  /** Works, persists and releases until nothing is left to do for now. */
  public void run() {
    for (Optional<Batch<E>> batch = next(); batch.isPresent(); batch = next()) {
      persist(batch.get());
      release(batch.get());
    }
  }

  /** The same, while {@code time} passes. */
  public void runFor(Duration time) {
    Duration until = view().clock().plus(time);
    run();
    while (skipAhead(until)) {
      run();
    }
  }

  /**
   * Moves the clock to the next timer, but not past {@code until}. False if it is there already.
   */
  public boolean skipAhead(Duration until) {
    if (view().clock().compareTo(until) >= 0) {
      return false;
    }
    current.clock =
        Math.min(current.core.nextDue(), current.clock + until.minus(view().clock()).toNanos());
    current.core.setTime(current.clock, current.clock / 1000);
    return true;
  }

  /** Loses all that was not persisted, and starts the next generation from the log. */
  public void crash() {
    current.inbox.close("it crashed");
    current.leader.end();
    current = new Generation();
  }

  /** Replays the log and passes the result through a snapshot, which tries every codec. */
  private EngineState<S, C, E> readBack() {
    var replayed = new EngineState<>(domain, retention);
    log.forEach(batch -> replayed.replay(ByteBuffer.wrap(batch)));
    try {
      var snapshot = new ByteArrayOutputStream();
      EngineSnapshotFormat.write(replayed, snapshot);
      return EngineSnapshotFormat.read(
          domain, retention, new ByteArrayInputStream(snapshot.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
