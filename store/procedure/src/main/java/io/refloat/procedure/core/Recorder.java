package io.refloat.procedure.core;

import io.refloat.procedure.Waker;
import io.refloat.procedure.state.BatchWriter;
import io.refloat.procedure.state.EngineState;
import io.refloat.procedure.state.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/** The core's only way to change the ledger: whatever is applied is also put in the next batch. */
final class Recorder<S, C, E> {
  private final EngineState<S, C, E> ledger;
  private final Waker waker;
  private final BatchWriter<C> batch;
  private final Deque<C> unapplied = new ArrayDeque<>();
  private List<C> unseenChanges = new ArrayList<>();
  private List<E> effects = new ArrayList<>();
  private List<Runnable> replies = new ArrayList<>();
  private boolean applying;
  private boolean deferring;
  private int effectsBeforeRecord;
  private int repliesBeforeRecord;

  Recorder(EngineState<S, C, E> ledger, Waker waker) {
    this.ledger = ledger;
    this.waker = waker;
    this.batch = new BatchWriter<>(ledger.domain().changeCodec());
  }

  void record(Transition transition) {
    batch.add(transition);
    ledger.apply(transition);
  }

  void change(C change) {
    checkWhole();
    batch.addChange(change);
    if (deferring) {
      unapplied.addLast(change);
    } else {
      apply(change);
    }
  }

  /** Runs work whose changes are logged, and left for {@link #applyNext}. */
  void defer(Runnable work) {
    deferring = true;
    try {
      work.run();
    } finally {
      deferring = false;
    }
  }

  Collection<C> unapplied() {
    return Collections.unmodifiableCollection(unapplied);
  }

  /** False if no change was left to apply. */
  boolean applyNext() {
    C next = unapplied.pollFirst();
    if (next != null) {
      apply(next);
    }
    return next != null;
  }

  /** Whether some change has yet to be applied, or to be taken. */
  boolean isBehind() {
    return !unapplied.isEmpty() || !unseenChanges.isEmpty();
  }

  private void apply(C change) {
    applying = true;
    ledger.change(change, waker);
    applying = false;
    unseenChanges.add(change);
  }

  void send(E effect) {
    effects.add(effect);
  }

  void reply(Runnable reply) {
    replies.add(reply);
  }

  /** The changes since the last call. */
  List<C> takeChanges() {
    if (unseenChanges.isEmpty()) {
      return List.of();
    }
    List<C> changes = unseenChanges;
    unseenChanges = new ArrayList<>();
    return changes;
  }

  int recordBytes() {
    return batch.recordBytes();
  }

  void endRecord() {
    checkWhole();
    batch.endRecord();
    effectsBeforeRecord = effects.size();
    repliesBeforeRecord = replies.size();
  }

  /** Takes the record, its effects and its reply out of the batch, though not out of the ledger. */
  void dropRecord() {
    batch.dropRecord();
    effects.subList(effectsBeforeRecord, effects.size()).clear();
    replies.subList(repliesBeforeRecord, replies.size()).clear();
  }

  /** Adds a record for the next process to read, once this one's ledger is beyond use. */
  void bequeath(Transition transition) {
    batch.add(transition);
    batch.endRecord();
  }

  boolean hasOutput() {
    return batch.records() > 0 || !effects.isEmpty() || !replies.isEmpty();
  }

  int batchBytes() {
    return batch.bytes();
  }

  Batch<E> takeBatch() {
    int records = batch.records();
    var taken = new Batch<>(batch.take(ledger.clock()), records, effects, replies);
    effects = new ArrayList<>();
    replies = new ArrayList<>();
    effectsBeforeRecord = 0;
    repliesBeforeRecord = 0;
    return taken;
  }

  /** A change that failed must not reach the log, even if the application caught the exception. */
  private void checkWhole() {
    if (applying) {
      throw new IllegalStateException("a change could not be applied, and the failure was ignored");
    }
  }
}
