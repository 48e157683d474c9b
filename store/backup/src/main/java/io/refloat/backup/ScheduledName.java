package io.refloat.backup;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name that a schedule gives a backup, such as {@code nightly.20270110T053000Z.metrics}. A
 * listing of names alone thus tells whose each is, and which is the latest.
 *
 * @param time rises with each backup of a table, even if the clocks go back
 * @param label the table's name or, if that is long, its beginning and a hash
 */
public record ScheduledName(String schedule, Instant time, String label) {
  public static final Pattern SCHEDULE = Pattern.compile("\\w[\\w-]{0,31}");

  /** For backups that have such names. */
  static final Comparator<BackupId> NEWEST_FIRST =
      Comparator.comparing((BackupId it) -> of(it).time()).reversed();

  private static final int LONGEST_LABEL = 76;
  private static final int HASH_DIGITS = 16;
  private static final Pattern NAME =
      Pattern.compile("(" + SCHEDULE + ")\\.(\\d{8}T\\d{6}Z)\\.(.+)");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  public static ScheduledName forTable(String schedule, Instant time, String table) {
    return new ScheduledName(schedule, time, labelOf(table));
  }

  public static Optional<ScheduledName> of(String backup) {
    Matcher name = NAME.matcher(backup);
    try {
      return name.matches()
          ? Optional.of(
              new ScheduledName(
                  name.group(1), TIME.parse(name.group(2), Instant::from), name.group(3)))
          : Optional.empty();
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  static ScheduledName of(BackupId scheduled) {
    return of(scheduled.name()).orElseThrow();
  }

  boolean isOf(String table) {
    return label.equals(labelOf(table));
  }

  private static String labelOf(String table) {
    return table.length() <= LONGEST_LABEL
        ? table
        : table.substring(0, LONGEST_LABEL - HASH_DIGITS)
            + "-"
            + Hashing.sha256()
                .hashString(table, StandardCharsets.UTF_8)
                .toString()
                .substring(0, HASH_DIGITS);
  }

  @Override
  public String toString() {
    return schedule + "." + TIME.format(time) + "." + label;
  }
}
