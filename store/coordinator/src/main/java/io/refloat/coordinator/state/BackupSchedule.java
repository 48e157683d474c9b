package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSortedMap;
import io.refloat.backup.BackupLocation;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an operator wants backed up, and how far that has come for each table. Its clocks are the
 * procedure engine's, which no wrong wall clock can hasten. See
 * journal/decisions/backup-schedules.md.
 */
public record BackupSchedule(Terms terms, Upkeep upkeep, SortedMap<String, Progress> tables) {
  /**
   * As the operator gave them.
   *
   * @param tables none stands for all
   * @param creator the name in its certificate, or empty without TLS
   */
  public record Terms(
      String name,
      List<String> tables,
      Duration every,
      Duration keep,
      BackupLocation where,
      long bytesPerSecond,
      String creator) {}

  /** When old backups are next deleted, and why that last failed, if it did. */
  public record Upkeep(Duration due, String failure) {
    static final Upkeep AT_ONCE = new Upkeep(Duration.ZERO, "");
  }

  /** By the engine's clock, and by the time of day. */
  public record Moment(Duration clock, long micros) {
    /** The longer by the two, since the engine's clock stands while no coordinator is active. */
    public Duration until(Moment later) {
      Duration byDay = Duration.of(micros == 0 ? 0 : later.micros - micros, ChronoUnit.MICROS);
      return Comparators.max(Comparators.max(later.clock.minus(clock), byDay), Duration.ZERO);
    }
  }

  /**
   * Of one table.
   *
   * @param operation the backup that is running, or 0
   * @param named the time in the name of its last backup, or the epoch if none has been tried
   * @param tried when that began
   * @param saved when its last good backup began; or, with no time of day, when it was taken on
   * @param failure why the last that has ended failed, or empty
   * @param isUntold whether it has come or gone since the place was last told
   */
  public record Progress(
      String table,
      long operation,
      Instant named,
      Moment tried,
      Moment saved,
      String failure,
      boolean isMissing,
      boolean isUntold) {
    public static Progress first(String table, Duration clock) {
      var never = new Moment(clock, 0);
      return new Progress(table, 0, Instant.EPOCH, never, never, "", false, true);
    }

    public boolean isRunning() {
      return operation != 0;
    }

    public boolean hasBeenTried() {
      return !named.equals(Instant.EPOCH);
    }

    /** The time for the name of a backup that begins now. */
    public Instant nextName(Moment now) {
      return Comparators.max(Instant.ofEpochSecond(now.micros() / 1_000_000), named.plusSeconds(1));
    }

    public Progress begun(long id, Moment now) {
      return new Progress(table, id, nextName(now), now, saved, failure, isMissing, isUntold);
    }

    public Progress succeeded() {
      return new Progress(table, 0, named, tried, tried, "", isMissing, isUntold);
    }

    public Progress failed(String why) {
      return new Progress(table, 0, named, tried, saved, why, isMissing, isUntold);
    }

    /** It has been dropped, or a table has its name again. */
    public Progress cameOrWent() {
      return new Progress(table, operation, named, tried, saved, failure, !isMissing, true);
    }

    public Progress told() {
      return new Progress(table, operation, named, tried, saved, failure, isMissing, false);
    }
  }

  public String name() {
    return terms.name();
  }

  /** Until some backup has succeeded, the place may not even exist. */
  public boolean hasUsedItsPlace() {
    return upkeep.due().isPositive()
        || tables.values().stream().anyMatch(it -> it.saved().micros() != 0);
  }

  /** Applies a change to all schedules, which are by name. */
  static void apply(ClusterChange.OfSchedule change, Map<String, BackupSchedule> all) {
    var _ = all.compute(change.schedule(), (_, before) -> after(change, before));
  }

  private static @Nullable BackupSchedule after(
      ClusterChange.OfSchedule change, @Nullable BackupSchedule before) {
    return switch (change) {
      case ClusterChange.ScheduleSet(Terms next) ->
          new BackupSchedule(
              next,
              Upkeep.AT_ONCE,
              before != null && before.terms.where().equals(next.where())
                  ? before.tables
                  : ImmutableSortedMap.of());
      case ClusterChange.ScheduleRemoved _ -> null;
      case ClusterChange.ScheduleAdvanced(_, Progress progress) ->
          requireNonNull(before).changing(it -> it.put(progress.table(), progress));
      case ClusterChange.ScheduleLeft(_, String table) ->
          requireNonNull(before).changing(it -> it.remove(table));
      case ClusterChange.ScheduleKeptUp(_, Upkeep next) ->
          new BackupSchedule(requireNonNull(before).terms, next, before.tables);
    };
  }

  private BackupSchedule changing(Consumer<Map<String, Progress>> change) {
    var copy = new TreeMap<>(tables);
    change.accept(copy);
    return new BackupSchedule(terms, upkeep, Collections.unmodifiableSortedMap(copy));
  }
}
