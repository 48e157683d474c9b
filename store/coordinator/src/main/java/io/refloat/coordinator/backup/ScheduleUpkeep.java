package io.refloat.coordinator.backup;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.refloat.backup.BackupException;
import io.refloat.backup.BackupId;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.backup.ScheduledBackups;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.operations.CreateBackup;
import io.refloat.coordinator.operations.RestoreBackup;
import io.refloat.coordinator.state.BackupSchedule;
import io.refloat.coordinator.state.BackupSchedule.Moment;
import io.refloat.coordinator.state.BackupSchedule.Progress;
import io.refloat.coordinator.state.BackupSchedule.Terms;
import io.refloat.coordinator.state.BackupSchedule.Upkeep;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.backup.BackupHeader;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a schedule's old backups and their files, in the background. It asks the core before each
 * deletion, which a deposed coordinator cannot. For the core's thread.
 */
final class ScheduleUpkeep {
  private static final Logger log = LoggerFactory.getLogger(ScheduleUpkeep.class);

  /** A prune reads every manifest, so it runs only so often in the time that a backup is kept. */
  private static final int TIMES_WHILE_KEPT = 10;

  private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

  /** A successor's clock may begin a little behind ours. */
  private static final Duration MARGIN = Duration.ofMinutes(1);

  /** Until the place has heard that a table is back, a restore would leave it out. */
  private static final Duration NEWS_AGAIN_AFTER = Duration.ofSeconds(10);

  private final Term term;

  /** Two prunes of one place would each take the other's deletions for trouble. */
  private final Set<BackupLocation> running = new HashSet<>();

  private Duration lastFailed = Duration.ZERO;

  /** What the cluster knew before the listing. It says nothing of a backup that began later. */
  private record Knowledge(
      Term term,
      Terms terms,
      Moment now,
      Set<String> tables,
      Set<String> backingUp,
      Map<String, Progress> untold,
      boolean isRoutine)
      implements ScheduledBackups.Retention {
    /** Both clocks must say so, so that neither alone can delete it early. */
    @Override
    public boolean hasExpired(BackupHeader backup) {
      return ageOf(backup).compareTo(terms.keep()) > 0
          && now.micros() - backup.getTakenMicros() > TimeUnit.MICROSECONDS.convert(terms.keep());
    }

    /** By its name alone, since one place can be spelt in many ways. */
    @Override
    public boolean isInUse(BackupId backup) {
      return backingUp.contains(backup.name())
          || term.engine()
              .transact(
                  view ->
                      view.live(RestoreBackup.class).stream()
                          .anyMatch(it -> it.order().backup().equals(backup.name())))
              .join();
    }

    @Override
    public boolean isAbandoned(BackupRepository.Entry backup) {
      return ageOf(backup.header()).compareTo(MARGIN) > 0
          && !backingUp.contains(backup.id().name());
    }

    @Override
    public boolean isTableDropped(BackupHeader backup) {
      return backup.getTakenMicros() < now.micros()
          && ageOf(backup).isPositive()
          && !tables.contains(backup.getTable());
    }

    private Duration ageOf(BackupHeader backup) {
      return now.clock().minusMillis(backup.getClockMillis());
    }
  }

  ScheduleUpkeep(Term term) {
    this.term = term;
  }

  /**
   * It is also due when a table has come or gone, unless it has just failed. The mark of a drop
   * waits for the backup that it will follow.
   */
  void beginIfDue(
      Transaction<ClusterState, ClusterChange, Effect> transaction, BackupSchedule schedule) {
    Moment now = ScheduleViews.now(transaction);
    Map<String, Progress> untold =
        Map.copyOf(
            Maps.filterValues(
                schedule.tables(), it -> it.isUntold() && !(it.isMissing() && it.isRunning())));
    boolean isRoutine = now.clock().compareTo(schedule.upkeep().due()) >= 0;
    boolean hasNews =
        !untold.isEmpty()
            && (schedule.upkeep().failure().isEmpty()
                || now.clock().minus(lastFailed).compareTo(NEWS_AGAIN_AFTER) >= 0);
    if (!schedule.hasUsedItsPlace()
        || !(isRoutine || hasNews)
        || !running.add(schedule.terms().where())) {
      return;
    }
    var knowledge =
        new Knowledge(
            term,
            schedule.terms(),
            now,
            BackupScheduler.servingTables(transaction.state()),
            transaction.live(CreateBackup.class).stream()
                .map(it -> it.order().backup())
                .collect(Collectors.toSet()),
            untold,
            isRoutine);
    transaction.send(
        new Effect.Start(() -> term.environment().startDedicated("upkeep", () -> run(knowledge))));
  }

  private void run(Knowledge knowledge) {
    String failure = attempt(knowledge);
    term.engine().post(it -> ended(it, knowledge, failure));
  }

  /** Returns why it failed, or nothing. */
  private String attempt(Knowledge knowledge) {
    Terms terms = knowledge.terms();
    try (BackupRepository place = terms.where().open()) {
      BackupRepository repository = place.inParallel(term.environment());
      var scheduled = new ScheduledBackups(repository, terms.name());
      if (knowledge.untold().values().stream().anyMatch(it -> !it.isMissing())
          && scheduled.isPlaceEmpty()) {
        throw new BackupException("the place is empty, and may not be mounted");
      }
      int backups = scheduled.expire(term.storage().clusterId(), knowledge);
      int files = knowledge.isRoutine() ? repository.prune() : 0;
      if (backups + files > 0) {
        log.info("Schedule {} has deleted {} backups and {} files", terms.name(), backups, files);
      }
      return "";
    } catch (IOException | RuntimeException e) {
      log.warn("Schedule {} cannot delete its old backups: {}", terms.name(), e.toString());
      return BackupScheduler.shortened(BackupException.describe(e));
    }
  }

  private void ended(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      Knowledge before,
      String failure) {
    Terms terms = before.terms();
    running.remove(terms.where());
    BackupSchedule schedule = transaction.state().schedules().get(terms.name());
    if (schedule == null || !schedule.terms().equals(terms)) {
      return;
    }
    if (failure.isEmpty()) {
      noteTold(transaction, schedule, before.untold());
      if (!before.isRoutine()) {
        return;
      }
    } else {
      lastFailed = transaction.clock();
    }
    Duration pause =
        failure.isEmpty()
            ? Comparators.max(terms.every(), terms.keep().dividedBy(TIMES_WHILE_KEPT))
            : Comparators.min(terms.every(), BackupScheduler.RETRY_AFTER);
    Duration due = transaction.clock().plus(Comparators.min(pause, LONGEST_PAUSE));
    transaction.change(
        new ClusterChange.ScheduleKeptUp(
            terms.name(), new Upkeep(due.truncatedTo(ChronoUnit.MILLIS), failure)));
  }

  /** Of a table that has come or gone again meanwhile, the place has yet to hear. */
  private static void noteTold(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      BackupSchedule schedule,
      Map<String, Progress> before) {
    for (Progress now : schedule.tables().values()) {
      Progress then = before.get(now.table());
      if (then != null && then.isMissing() == now.isMissing()) {
        transaction.change(new ClusterChange.ScheduleAdvanced(schedule.name(), now.told()));
      }
    }
  }
}
