package io.refloat.coordinator.recovery;

import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.placement.Muster;
import io.refloat.coordinator.recovery.SplitTask.Attempt;
import io.refloat.coordinator.recovery.SplitTask.Job;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Recovery;
import io.refloat.coordinator.state.Server;
import io.refloat.coordinator.state.SplitPart;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.SplitLogReply;
import io.refloat.protocol.control.UnflushedEpoch;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FencedLog.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares the splitting of all dead logs among the survivors. Only an output that has been recorded
 * counts, and every attempt writes its own. So a splitter that dies, stalls or fails is simply
 * overtaken by another, and what it leaves behind is for the sweep.
 */
public final class Splitters {
  private static final Logger log = LoggerFactory.getLogger(Splitters.class);

  /** Enough to overlap reading, grouping and writing. */
  private static final int TASKS_PER_SERVER = 3;

  private static final int MOST_ATTEMPTS_AT_ONCE = 3;

  /** Giving an attempt up throws its work away, so it comes long after it has been overtaken. */
  private static final int PATIENCES_BEFORE_GIVING_UP = 10;

  private final Term term;
  private final FailureDetector detector;
  private final Muster muster;
  private final Set<SplitTask> unfinished = new LinkedHashSet<>();
  private final Map<Incarnation, Integer> busy = new HashMap<>();
  private long attempts;

  public Splitters(Term term, FailureDetector detector, Muster muster) {
    this.term = term;
    this.detector = detector;
    this.muster = muster;
  }

  /** Splits whatever part of the log has not been recorded as split. */
  void begin(
      Transaction<ClusterState, Change, Effect> transaction, Incarnation dead, FencedLog fenced) {
    ClusterState state = transaction.state();
    Recovery recovery = state.servers().recoveryOf(dead).orElseThrow();
    int survivors = (int) state.servers().latest().stream().filter(each -> !each.isDead()).count();
    List<Span> spans = SplitPlan.tasks(fenced, recovery.parts(), survivors);
    if (spans.isEmpty() || recovery.orphans().isEmpty()) {
      transaction.change(new Change.LogSplit(dead, transaction.wallMicros()));
      return;
    }
    List<UnflushedEpoch> epochs =
        recovery.orphans().stream().map(id -> unflushed(state.shard(id).assignment())).toList();
    var job = new Job(dead, epochs, spans.size());
    spans.forEach(span -> unfinished.add(new SplitTask(job, span)));
    dispatch(state);
  }

  private static UnflushedEpoch unflushed(Assignment assignment) {
    return UnflushedEpoch.newBuilder()
        .setEpoch(assignment.epoch().value())
        .setFlushedThrough(assignment.flushedThrough())
        .build();
  }

  /**
   * Hands out the tasks that were backing off or had no taker, and then those that have stalled.
   */
  public void tick(ClusterState state) {
    dispatch(state);
    dispatch(state, this::hasStalled);
  }

  private void dispatch(ClusterState state) {
    dispatch(state, task -> task.running.isEmpty());
  }

  private void dispatch(ClusterState state, Predicate<SplitTask> needsSplitter) {
    List<SplitTask> needy = unfinished.stream().filter(needsSplitter).toList();
    if (!needy.isEmpty()) {
      List<Server> present = muster.present(state);
      var idle = new ArrayList<>(present);
      idle.removeIf(server -> tasksOn(server) >= TASKS_PER_SERVER);
      needy.forEach(task -> start(task, idle, present));
    }
  }

  private boolean hasStalled(SplitTask task) {
    List<Attempt> alive =
        task.running.stream().filter(attempt -> !detector.isSuspect(attempt.splitter())).toList();
    long patience = task.patience().toNanos();
    return alive.isEmpty()
        || (alive.size() < MOST_ATTEMPTS_AT_ONCE
            && term.nanos() - alive.getLast().startedNanos() > patience * alive.size());
  }

  private void start(SplitTask task, List<Server> idle, List<Server> present) {
    if (idle.isEmpty() || task.isBackingOff(term.nanos())) {
      return;
    }
    boolean allFailed = present.stream().allMatch(each -> task.hasFailedOn(each.incarnation()));
    Optional<Server> chosen =
        idle.stream()
            .filter(server -> !task.isRunningOn(server.incarnation()))
            .filter(server -> allFailed || !task.hasFailedOn(server.incarnation()))
            .min(Comparator.comparingInt(this::tasksOn));
    chosen.ifPresent(
        server -> {
          // To the back of the line, so that among equals the servers take turns.
          idle.remove(server);
          if (busy.merge(server.incarnation(), 1, Integer::sum) < TASKS_PER_SERVER) {
            idle.add(server);
          }
          attempt(task, server);
        });
  }

  private void attempt(SplitTask task, Server splitter) {
    String name = term.engine().generation() + "-" + ++attempts;
    var attempt =
        new Attempt(
            splitter.incarnation(),
            StorageLayout.splitOutput(task.job.dead.value(), name),
            term.nanos());
    task.running.add(attempt);
    term.call(
        splitter,
        HostingGrpc.getSplitLogMethod(),
        task.request(term.addressee(splitter.incarnation()), attempt),
        task.patience().multipliedBy((long) PATIENCES_BEFORE_GIVING_UP * task.running.size()),
        (transaction, answer) -> answered(transaction, task, attempt, answer));
  }

  private void answered(
      Transaction<ClusterState, Change, Effect> transaction,
      SplitTask task,
      Attempt attempt,
      Answer<SplitLogReply> answer) {
    task.running.remove(attempt);
    busy.merge(attempt.splitter(), -1, (a, b) -> a + b == 0 ? null : a + b);
    Optional<SplitPart> part =
        answer instanceof Answer.Replied(SplitLogReply reply)
            ? task.partOf(attempt, reply)
            : Optional.empty();
    if (part.isEmpty()) {
      log.warn("{} did not write {}: {}", attempt.splitter(), attempt.output(), answer);
      task.failed(attempt, term.nanos());
    } else if (unfinished.remove(task)) {
      Job job = task.job;
      job.slowestTaskNanos = Math.max(job.slowestTaskNanos, term.nanos() - attempt.startedNanos());
      transaction.change(new Change.LogPartSplit(job.dead, part.get()));
      if (--job.tasksLeft == 0) {
        transaction.change(new Change.LogSplit(job.dead, transaction.wallMicros()));
      }
    } else if (!part.get().pieces().isEmpty()) {
      transaction.change(new Change.GarbageFound(List.of(attempt.output())));
    }
    dispatch(transaction.state());
  }

  private int tasksOn(Server server) {
    return busy.getOrDefault(server.incarnation(), 0);
  }
}
