package io.refloat.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import io.refloat.backup.ScheduledName;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.operations.CreateBackup;
import io.refloat.coordinator.operations.Refusal;
import io.refloat.coordinator.state.BackupSchedule;
import io.refloat.coordinator.state.BackupSchedule.Moment;
import io.refloat.coordinator.state.BackupSchedule.Progress;
import io.refloat.coordinator.state.BackupSchedule.Terms;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins each table's backup when it is due, as an ordinary operation, and records how that ended.
 * A table has one at a time, so one that is slow or stuck neither piles up nor holds up the others.
 * All that it knows is in the state, so a successor simply carries on. For the core's thread.
 */
public final class BackupScheduler {
  private static final Logger log = LoggerFactory.getLogger(BackupScheduler.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** Each try flushes the table before it finds out whether the place is back. */
  static final Duration RETRY_AFTER = Duration.ofMinutes(10);

  /** Of one schedule. Four copy at a time, and the others keep their snapshots meanwhile. */
  private static final int MOST_RUNNING = 16;

  /** Each change copies the schedule's list of tables. */
  private static final int MOST_NEW_TABLES_AT_ONCE = 64;

  private static final int LONGEST_FAILURE = 500;

  private final Term term;
  private final ScheduleUpkeep upkeep;
  private final ScheduleMetrics metrics;
  private long nextLookNanos;

  public BackupScheduler(Term term) {
    this.term = term;
    upkeep = new ScheduleUpkeep(term);
    metrics = new ScheduleMetrics(term.metrics());
    nextLookNanos = term.nanos();
  }

  /** Called often. Its work is a record of its own, for which no recovery's record waits. */
  public void tick(View<ClusterState> view) {
    if (term.nanos() - nextLookNanos >= 0) {
      nextLookNanos = term.nanos() + LOOK_EVERY.toNanos();
      metrics.update(ScheduleViews.of(view));
      for (String name : view.state().schedules().keySet()) {
        term.engine().post(it -> look(it, name));
      }
    }
  }

  private void look(Transaction<ClusterState, ClusterChange, Effect> transaction, String name) {
    Map<String, BackupSchedule> all = transaction.state().schedules();
    if (all.containsKey(name)) {
      recordOutcomes(transaction, all.get(name));
      noteDropsAndReturns(transaction, requireNonNull(all.get(name)));
      followTables(transaction, requireNonNull(all.get(name)));
      beginThoseDue(transaction, requireNonNull(all.get(name)));
      upkeep.beginIfDue(transaction, requireNonNull(all.get(name)));
    }
  }

  private static void recordOutcomes(
      Transaction<ClusterState, ClusterChange, Effect> transaction, BackupSchedule schedule) {
    for (Progress table : schedule.tables().values()) {
      if (!table.isRunning()) {
        continue;
      }
      ProcedureStatus status =
          transaction.procedure(new ProcedureId(table.operation())).orElse(null);
      if (status == null) {
        fail(transaction, schedule, table, "its outcome is no longer remembered");
      } else if (status.state() == ProcedureStatus.State.COMPLETED) {
        transaction.change(new ClusterChange.ScheduleAdvanced(schedule.name(), table.succeeded()));
      } else if (status.ended()) {
        fail(transaction, schedule, table, status.reason());
      }
    }
  }

  /** The upkeep then tells the place. */
  private static void noteDropsAndReturns(
      Transaction<ClusterState, ClusterChange, Effect> transaction, BackupSchedule schedule) {
    Set<String> serving = servingTables(transaction.state());
    schedule.tables().values().stream()
        .filter(it -> it.isMissing() == serving.contains(it.table()))
        .limit(MOST_NEW_TABLES_AT_ONCE)
        .map(it -> new ClusterChange.ScheduleAdvanced(schedule.name(), it.cameOrWent()))
        .forEach(transaction::change);
  }

  /** Neither one that is being dropped, nor its namesake that is being made. */
  static Set<String> servingTables(ClusterState state) {
    return state.tables().stream()
        .filter(it -> it.stage() == TableState.Stage.SERVING)
        .map(TableState::name)
        .collect(Collectors.toSet());
  }

  /** A chosen table stays while it does not exist, so that its backups are seen to fail. */
  private static void followTables(
      Transaction<ClusterState, ClusterChange, Effect> transaction, BackupSchedule schedule) {
    Terms terms = schedule.terms();
    var wanted =
        new TreeSet<>(
            terms.tables().isEmpty() ? servingTables(transaction.state()) : terms.tables());
    Duration clock = ScheduleViews.now(transaction).clock();
    wanted.stream()
        .filter(it -> !schedule.tables().containsKey(it))
        .limit(MOST_NEW_TABLES_AT_ONCE)
        .map(it -> new ClusterChange.ScheduleAdvanced(terms.name(), Progress.first(it, clock)))
        .forEach(transaction::change);
    schedule.tables().values().stream()
        .filter(it -> !it.isRunning() && !wanted.contains(it.table()))
        .filter(it -> !it.isUntold() || !schedule.hasUsedItsPlace())
        .limit(MOST_NEW_TABLES_AT_ONCE)
        .map(it -> new ClusterChange.ScheduleLeft(terms.name(), it.table()))
        .forEach(transaction::change);
  }

  private static void beginThoseDue(
      Transaction<ClusterState, ClusterChange, Effect> transaction, BackupSchedule schedule) {
    Moment now = ScheduleViews.now(transaction);
    long running = schedule.tables().values().stream().filter(Progress::isRunning).count();
    schedule.tables().values().stream()
        .filter(it -> !it.isMissing() || schedule.terms().tables().contains(it.table()))
        .filter(it -> !it.isRunning() && isDue(it, schedule.terms(), now))
        .sorted(Comparator.comparing(Progress::named))
        .limit(Math.max(MOST_RUNNING - running, 0))
        .forEach(it -> begin(transaction, schedule, it, now));
  }

  private static boolean isDue(Progress table, Terms terms, Moment now) {
    Duration pause =
        table.failure().isEmpty() ? terms.every() : Comparators.min(terms.every(), RETRY_AFTER);
    return !table.hasBeenTried() || table.tried().until(now).compareTo(pause) >= 0;
  }

  private static void begin(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      BackupSchedule schedule,
      Progress table,
      Moment now) {
    Terms terms = schedule.terms();
    String name =
        ScheduledName.forTable(terms.name(), table.nextName(now), table.table()).toString();
    var backup =
        new CreateBackup(
            new TransferOrder(
                false, table.table(), name, terms.where(), terms.bytesPerSecond(), true),
            0);
    Optional<Refusal> refusal = backup.refusalOnArrival(transaction);
    if (refusal.isPresent()) {
      fail(transaction, schedule, table.begun(0, now), refusal.get().message());
      return;
    }
    ProcedureId id = transaction.submit(backup);
    transaction.attribute(
        id,
        "schedule " + terms.name() + (terms.creator().isEmpty() ? "" : " of " + terms.creator()));
    transaction.change(
        new ClusterChange.ScheduleAdvanced(terms.name(), table.begun(id.value(), now)));
  }

  private static void fail(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      BackupSchedule schedule,
      Progress table,
      String why) {
    log.warn("Schedule {} could not back up {}: {}", schedule.name(), table.table(), why);
    transaction.change(
        new ClusterChange.ScheduleAdvanced(schedule.name(), table.failed(shortened(why))));
  }

  static String shortened(String failure) {
    return failure.isEmpty()
        ? "it was rolled back"
        : Ascii.truncate(failure, LONGEST_FAILURE, "...");
  }
}
