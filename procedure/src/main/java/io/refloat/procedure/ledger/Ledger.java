package io.refloat.procedure.ledger;

import io.refloat.procedure.Domain;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Waker;
import io.refloat.procedure.ledger.Transition.Aborted;
import io.refloat.procedure.ledger.Transition.Acted;
import io.refloat.procedure.ledger.Transition.Advanced;
import io.refloat.procedure.ledger.Transition.Attributed;
import io.refloat.procedure.ledger.Transition.Ended;
import io.refloat.procedure.ledger.Transition.Faulted;
import io.refloat.procedure.ledger.Transition.Remembered;
import io.refloat.procedure.ledger.Transition.Started;
import io.refloat.procedure.ledger.Transition.Submitted;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The application's state, the live procedures and recent outcomes. For one thread at a time. */
public final class Ledger<S, C, E> {
  /** A time that the clock never reaches. */
  public static final long NEVER = Long.MAX_VALUE;

  final Deque<Outcome> outcomesByAge = new ArrayDeque<>();
  final Map<ProcedureId, String> submitters = new LinkedHashMap<>();
  long lastId;
  long clock;

  private final Domain<S, C, E> domain;
  private final Retention retention;
  private final S state;
  private final Map<ProcedureId, Progress> live = new LinkedHashMap<>();
  private final NavigableMap<ProcedureId, Outcome> outcomes = new TreeMap<>();
  private final Map<String, ProcedureId> tokens = new HashMap<>();
  private int started;
  private long liveBytes;

  /** The ledger before its first record. */
  public Ledger(Domain<S, C, E> domain, Retention retention) {
    this(domain, retention, domain.emptyState());
  }

  Ledger(Domain<S, C, E> domain, Retention retention, S state) {
    this.domain = domain;
    this.retention = retention;
    this.state = state;
  }

  /** Applies what a {@link BatchWriter} wrote, and returns the number of records in it. */
  public int replay(ByteBuffer batch) {
    return BatchWriter.replay(batch, this);
  }

  public void change(C change, Waker waker) {
    domain.apply(state, change, waker);
  }

  public void apply(Transition transition) {
    switch (transition) {
      case Submitted submitted -> add(new Progress(submitted));
      case Attributed(var id, var submitter) -> submitters.put(id, submitter);
      case Started(var id, var locks) -> {
        progress(id).locks = locks;
        started++;
      }
      case Remembered(var id, var value) -> {
        liveBytes += value.length - progress(id).submitted.value().length;
        progress(id).remember(value);
      }
      case Acted(var id, var joining) -> progress(id).act(joining);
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
  }

  /**
   * Nanoseconds for which there has been an active process. Deadlines use this, so that neither an
   * outage nor a jump of the wall clock rolls anything back.
   */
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

  public Progress progress(ProcedureId id) {
    Progress progress = live.get(id);
    if (progress == null) {
      throw new IllegalStateException("procedure " + id + " is not live");
    }
    return progress;
  }

  public NavigableMap<ProcedureId, Outcome> outcomes() {
    return Collections.unmodifiableNavigableMap(outcomes);
  }

  public Optional<ProcedureId> submitted(String token) {
    return Optional.ofNullable(tokens.get(token));
  }

  /** Who submitted a live or remembered procedure, or empty if the application did so itself. */
  public String submitter(ProcedureId id) {
    return submitters.getOrDefault(id, "");
  }

  void add(Progress progress) {
    Submitted submitted = progress.submitted;
    live.put(submitted.id(), progress);
    liveBytes += submitted.value().length;
    lastId = Math.max(lastId, submitted.id().value());
    if (progress.locks != null) {
      started++;
    }
    if (submitted.parent() != null) {
      progress(submitted.parent()).children.add(submitted.id());
    }
    addToken(submitted.token(), submitted.id());
  }

  void add(Outcome outcome) {
    outcomes.put(outcome.ended().id(), outcome);
    outcomesByAge.addLast(outcome);
    addToken(outcome.token(), outcome.ended().id());
    if (outcomesByAge.size() > retention.outcomes()) {
      forgetOldestOutcome();
    }
  }

  /** A writer with a shorter retention than ours may have used the token again. */
  private void addToken(String token, ProcedureId id) {
    if (!token.isEmpty()) {
      tokens.merge(token, id, (known, next) -> known.compareTo(next) > 0 ? known : next);
    }
  }

  private void end(Ended ended) {
    Progress progress = progress(ended.id());
    Submitted submitted = progress.submitted;
    live.remove(ended.id());
    liveBytes -= submitted.value().length;
    if (progress.locks != null) {
      started--;
    }
    if (submitted.parent() != null) {
      progress(submitted.parent()).childEnded(ended.id(), progress.abortReason);
    }
    add(
        new Outcome(
            ended,
            submitted.parent(),
            submitted.token(),
            progress.abortReason,
            submitted.wallMicros(),
            clock));
  }

  private void forgetOldestOutcome() {
    Outcome oldest = outcomesByAge.removeFirst();
    outcomes.remove(oldest.ended().id());
    submitters.remove(oldest.ended().id());
    tokens.remove(oldest.token(), oldest.ended().id());
  }
}
