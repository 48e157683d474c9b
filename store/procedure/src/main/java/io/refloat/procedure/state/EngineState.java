package io.refloat.procedure.state;

import io.refloat.procedure.Domain;
import io.refloat.procedure.OverloadedException;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import io.refloat.procedure.Waker;
import io.refloat.procedure.state.Transition.Aborted;
import io.refloat.procedure.state.Transition.Acted;
import io.refloat.procedure.state.Transition.Advanced;
import io.refloat.procedure.state.Transition.Attributed;
import io.refloat.procedure.state.Transition.Ended;
import io.refloat.procedure.state.Transition.Faulted;
import io.refloat.procedure.state.Transition.Remembered;
import io.refloat.procedure.state.Transition.Started;
import io.refloat.procedure.state.Transition.Submitted;
import io.refloat.procedure.state.Transition.Timed;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** The application's state, the live procedures and recent outcomes. For one thread at a time. */
public final class EngineState<S, C, E> {
  /** A time that the clock never reaches. */
  public static final long NEVER = Long.MAX_VALUE;

  /** What the engine holds for a live procedure, with its plan and its place in the queues. */
  private static final int HEAP_BYTES_PER_LIVE = 2_048;

  /** Its value is held as stored and as objects, and parts of it in its description and locks. */
  private static final int COPIES_OF_A_VALUE = 4;

  private static final int MOST_LIVE = 100_000;
  private static final double KEPT_FOR_THE_FIRST = 0.125;

  final Deque<ProcedureOutcome> outcomesByAge = new ArrayDeque<>();
  final Tokens tokens = new Tokens();
  S state;
  long lastId;
  long clock;

  private final Domain<S, C, E> domain;
  private final Retention retention;
  private final Map<ProcedureId, Progress> live = new LinkedHashMap<>();
  private final NavigableMap<ProcedureId, ProcedureOutcome> outcomes = new TreeMap<>();
  private int started;
  private long liveBytes;
  private long startedBytes;
  private long outcomeBytes;

  /** The ledger before its first record. */
  public EngineState(Domain<S, C, E> domain, Retention retention) {
    this.domain = domain;
    this.retention = retention;
    this.state = domain.emptyState();
  }

  /** Applies what a {@link BatchWriter} wrote, and returns the number of records in it. */
  public int replay(ByteBuffer batch) {
    return beginReplay(batch).getAsInt();
  }

  /**
   * Decodes a batch and applies its transitions. The result applies its changes, and gives the
   * number of records. The two halves share nothing, so each may have a thread that does it for one
   * batch after another.
   */
  public IntSupplier beginReplay(ByteBuffer batch) {
    var changes = new ArrayList<C>();
    int records = BatchWriter.replay(batch, this, changes::add);
    return () -> {
      domain.replay(state, changes);
      return records;
    };
  }

  public void change(C change, Waker waker) {
    domain.apply(state, change, waker);
  }

  public void apply(Transition transition) {
    switch (transition) {
      case Submitted submitted -> add(new Progress(submitted));
      case Attributed(var id, var submitter) -> progress(id).submitter = submitter;
      case Started(var id, var locks) -> {
        count(progress(id), -1);
        progress(id).locks = locks;
        count(progress(id), 1);
      }
      case Remembered(var id, var value) -> {
        count(progress(id), -1);
        progress(id).remember(value);
        count(progress(id), 1);
      }
      case Acted(var id, var joining) -> progress(id).act(joining);
      case Timed(var id, long since) -> progress(id).inStepSince = OptionalLong.of(since);
      case Advanced(var id) -> progress(id).advance();
      case Aborted(var id, var reason) -> progress(id).abort(reason);
      case Faulted(var id, var reason) -> progress(id).fault = reason;
      case Ended ended -> end(ended);
    }
  }

  /** Sets the clock, and forgets outcomes that have grown too old. */
  public void advanceClock(long nanos) {
    clock = nanos;
    long oldest = clock - retention.time().toNanos();
    while (!outcomesByAge.isEmpty() && outcomesByAge.getFirst().endedAt() < oldest) {
      forgetOldestOutcome();
    }
    tokens.forgetEndedBefore(oldest);
  }

  /** Nanoseconds for which there has been an active process, as far as its leader believed it. */
  public long clock() {
    return clock;
  }

  public Domain<S, C, E> domain() {
    return domain;
  }

  public S state() {
    return state;
  }

  public ProcedureId nextId() {
    return new ProcedureId(lastId + 1);
  }

  /** The live procedures by rising id, and so parents before their children. */
  public Collection<Progress> live() {
    return Collections.unmodifiableCollection(live.values());
  }

  /** How many of them hold their locks. */
  public int started() {
    return started;
  }

  /** The size of the live procedures, as they are stored. */
  public long liveBytes() {
    return liveBytes;
  }

  /** The same, of those that hold their locks. */
  public long startedBytes() {
    return startedBytes;
  }

  /** Whether that procedure is live, and has turned back. */
  public boolean isRollingBack(ProcedureId id) {
    Progress progress = live.get(id);
    return progress != null && progress.abortReason != null;
  }

  /** Whether half of the room for tokens is taken. */
  public boolean isShortOfTokens() {
    return tokens.size() >= retention.mostTokens() / 2;
  }

  public Progress progress(ProcedureId id) {
    Progress progress = live.get(id);
    if (progress == null) {
      throw new IllegalStateException("procedure " + id + " is not live");
    }
    return progress;
  }

  public NavigableMap<ProcedureId, ProcedureOutcome> outcomes() {
    return Collections.unmodifiableNavigableMap(outcomes);
  }

  /** As {@link io.refloat.procedure.View#submitted(Token)}. */
  public Optional<ProcedureId> submitted(Token token) {
    return tokens.find(token);
  }

  /**
   * Throws {@link OverloadedException} unless there is memory for a client's procedure. An eighth
   * more is kept for those that are first in line, which a long queue cannot take.
   */
  public void requireRoom(BooleanSupplier isFirstInLine) {
    long heapBytes = (long) HEAP_BYTES_PER_LIVE * live.size() + COPIES_OF_A_VALUE * liveBytes;
    double taken =
        Math.max((double) live.size() / MOST_LIVE, (double) heapBytes / retention.mostLiveBytes());
    if (taken >= 1 && (taken >= 1 + KEPT_FOR_THE_FIRST || !isFirstInLine.getAsBoolean())) {
      throw new OverloadedException(live.size() + " procedures are live already");
    }
    if (tokens.size() >= retention.mostTokens()) {
      throw new OverloadedException(
          "the tokens of %d recent procedures fill their share of the heap; wait, or enlarge it"
              .formatted(tokens.size()));
    }
  }

  void add(Progress progress) {
    Submitted submitted = progress.submitted;
    live.put(submitted.id(), progress);
    count(progress, 1);
    lastId = Math.max(lastId, submitted.id().value());

    if (submitted.parent() != null) {
      progress(submitted.parent()).children.add(submitted.id());
    }
    tokens.add(submitted.token(), submitted.id());
  }

  void add(ProcedureOutcome outcome) {
    outcomes.put(outcome.ended().id(), outcome);
    outcomesByAge.addLast(outcome);
    outcomeBytes += outcome.heapBytes();
    tokens.add(outcome.token(), outcome.ended().id());
    while (outcomesByAge.size() > retention.outcomes()
        || (outcomeBytes > retention.mostOutcomeBytes() && outcomesByAge.size() > 1)) {
      forgetOldestOutcome();
    }
  }

  private void end(Ended ended) {
    Progress progress = progress(ended.id());
    Submitted submitted = progress.submitted;
    live.remove(ended.id());
    count(progress, -1);
    if (submitted.parent() != null) {
      progress(submitted.parent()).childEnded(ended.id(), progress.abortReason);
    }
    add(
        new ProcedureOutcome(
            ended,
            submitted.parent(),
            submitted.token(),
            progress.submitter,
            progress.abortReason,
            submitted.wallMicros(),
            clock));
  }

  /** Adds a live procedure to the totals, for a sign of 1, or takes it out, for -1. */
  private void count(Progress progress, int sign) {
    long bytes = (long) sign * progress.submitted.value().length;
    liveBytes += bytes;
    if (progress.locks != null) {
      started += sign;
      startedBytes += bytes;
    }
  }

  private void forgetOldestOutcome() {
    ProcedureOutcome oldest = outcomesByAge.removeFirst();
    outcomes.remove(oldest.ended().id());
    outcomeBytes -= oldest.heapBytes();
    tokens.retire(oldest);
  }
}
