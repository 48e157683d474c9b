package io.refloat.procedure.core;

import static java.util.Objects.requireNonNull;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Resource;
import io.refloat.procedure.locks.LockRequest;
import io.refloat.procedure.locks.LockTable;
import io.refloat.procedure.state.Progress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows which procedure runs next. One that waits for a lock, a key, a time or its children is in
 * no queue here, and is put in one by whatever ends the wait. It records nothing.
 */
final class Scheduler<S, C, E> {
  private final WaitSet sleepers;
  private final Map<ProcedureId, RunningProcedure<S, C, E>> runs = new LinkedHashMap<>();
  private final LockTable commonLocks = new LockTable(this::granted);
  private final Deque<RunningProcedure<S, C, E>> urgent = new ArrayDeque<>();
  private final Deque<RunningProcedure<S, C, E>> ordinary = new ArrayDeque<>();

  Scheduler(WaitSet sleepers) {
    this.sleepers = sleepers;
  }

  /**
   * Adds a procedure, ready to run, with the locks that the log says it holds. After a restart all
   * are added before any runs, so no waiter can take those locks first.
   */
  RunningProcedure<S, C, E> add(Progress progress, Definition<S, C, E> definition) {
    ProcedureId parentId = progress.submitted().parent();
    RunningProcedure<S, C, E> parent = parentId == null ? null : get(parentId);
    var run = new RunningProcedure<>(progress, definition, parent, lockTableUnder(parent));
    runs.put(run.id(), run);
    List<Lock> held = progress.locks();
    if (held != null && !lock(run, held)) {
      throw new IllegalStateException("procedure " + run.id() + " holds a lock that another holds");
    }
    wake(run);
    return run;
  }

  /** Whether the run now holds exactly these locks. If not, it is woken when it may ask again. */
  boolean lock(RunningProcedure<S, C, E> run, List<Lock> locks) {
    LockRequest old = run.lockRequest;
    if (old != null && (!old.granted() || old.locks().equals(locks))) {
      return old.granted();
    }
    var request = new LockRequest(run.id(), run.urgent(), locks);
    run.lockRequest = request;
    run.lockTable.request(request);
    if (old != null) {
      // Only now, so that nobody who came later gets in between the two requests.
      run.lockTable.release(old);
    }
    return request.granted();
  }

  boolean areFree(LockRequest request) {
    return commonLocks.wouldGrant(request);
  }

  boolean wouldBeFirst(LockRequest request) {
    return commonLocks.wouldBeFirst(request);
  }

  boolean hasWaiters() {
    return commonLocks.hasWaiters();
  }

  int waitingFor(Resource resource) {
    return commonLocks.waitersFor(resource);
  }

  void unlock(RunningProcedure<S, C, E> run) {
    if (run.lockRequest != null) {
      run.lockTable.release(run.lockRequest);
      run.lockRequest = null;
    }
  }

  /** Takes the run out of the queue until one of the keys is woken, or the time has come. */
  void sleep(RunningProcedure<S, C, E> run, List<?> keys, long until) {
    run.ready = false;
    run.sleep =
        sleepers.sleep(
            keys,
            until,
            timedOut -> {
              if (timedOut) {
                run.sent.clear();
              }
              wake(run);
            });
  }

  void wake(RunningProcedure<S, C, E> run) {
    stopSleeping(run);
    if (!run.ready) {
      run.ready = true;
      (run.urgent() ? urgent : ordinary).addLast(run);
    }
  }

  void wakeWatchersOf(RunningProcedure<S, C, E> run) {
    sleepers.wake(run.id());
  }

  /** Frees all that the run held, and wakes whoever waited for its end. */
  void remove(RunningProcedure<S, C, E> run) {
    runs.remove(run.id());
    run.ready = false;
    stopSleeping(run);
    if (run.deadline != null) {
      run.deadline.cancel();
    }
    unlock(run);
    sleepers.wake(run.id());
    if (run.parent != null && (run.rollingBack() || run.parent.progress.children().isEmpty())) {
      wake(run.parent);
    }
  }

  /** The next to run, if any is ready. */
  @Nullable RunningProcedure<S, C, E> next() {
    while (!urgent.isEmpty() || !ordinary.isEmpty()) {
      RunningProcedure<S, C, E> run = (urgent.isEmpty() ? ordinary : urgent).removeFirst();
      // It stays in the queue when it is put to sleep or removed before its turn.
      if (take(run)) {
        return run;
      }
    }
    return null;
  }

  /** Uses up the run's turn. False if it is not ready. */
  boolean take(RunningProcedure<S, C, E> run) {
    boolean wasReady = run.ready;
    run.ready = false;
    return wasReady;
  }

  @Nullable RunningProcedure<S, C, E> find(ProcedureId id) {
    return runs.get(id);
  }

  RunningProcedure<S, C, E> get(ProcedureId id) {
    return requireNonNull(runs.get(id));
  }

  /** By rising id. */
  Collection<RunningProcedure<S, C, E>> all() {
    return runs.values();
  }

  private void granted(ProcedureId id) {
    wake(get(id));
  }

  private LockTable lockTableUnder(@Nullable RunningProcedure<S, C, E> parent) {
    if (parent == null) {
      return commonLocks;
    }
    if (parent.childLocks == null) {
      parent.childLocks = new LockTable(this::granted);
    }
    return parent.childLocks;
  }

  private static void stopSleeping(RunningProcedure<?, ?, ?> run) {
    if (run.sleep != null) {
      run.sleep.cancel();
      run.sleep = null;
    }
  }
}
