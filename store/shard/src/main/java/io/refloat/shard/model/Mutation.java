package io.refloat.shard.model;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One part of a change. A delete removes what exists, and hides no later put. */
public sealed interface Mutation {
  /** Sets one version of a column. With no timestamp, the shard picks one. */
  record Put(Column column, byte[] value, OptionalLong timestampMicros) implements Mutation {}

  /**
   * A put for callers who may know timestamps only to the millisecond. At a whole one, it replaces
   * the newest version in that millisecond whose timestamp a server picked, if there is any. What
   * replaces such a version counts as one too.
   *
   * @param ofAny it also replaces a version whose timestamp a client chose
   */
  record PutInPlace(Column column, byte[] value, long timestampMicros, boolean ofAny)
      implements Mutation {
    public PutInPlace(Column column, byte[] value, long timestampMicros) {
      this(column, value, timestampMicros, false);
    }

    public long firstOfMilli() {
      return timestampMicros - timestampMicros % 1_000;
    }

    public long lastOfMilli() {
      return Math.min(firstOfMilli(), Long.MAX_VALUE - 999) + 999;
    }
  }

  /** Sets a version that is copied from elsewhere, where a server picked its timestamp. */
  record PutPicked(Column column, byte[] value, long timestampMicros) implements Mutation {}

  /** A put whose timestamp is rounded down to the table's granularity, and so never refused. */
  record PutRounded(Column column, byte[] value, long timestampMicros) implements Mutation {}

  /** Adds to a counter of 8 bytes, big-endian. A missing cell counts as 0. */
  record Increment(Column column, long amount) implements Mutation {}

  /**
   * Adds bytes to the end of the newest value. A missing cell counts as empty.
   *
   * @param mostBytes of the values that the change's appends have made, with this one
   */
  record Append(Column column, byte[] suffix, int mostBytes) implements Mutation {}

  /**
   * Changes nothing. Adds the newest value, or an empty one, to the outcome's values.
   *
   * @param mostBytes of those values, with this one
   */
  record ReadValue(Column column, int mostBytes) implements Mutation {}

  /** Adds a version that is the newest, even if a client has chosen a timestamp in the future. */
  record PutNewest(Column column, byte[] value) implements Mutation {}

  /** Changes nothing. Adds the newest version's timestamp, or -1, to the outcome's counters. */
  record ReadTimestamp(Column column) implements Mutation {}

  /** Changes nothing. Adds the timestamp of the puts that have none to the outcome's counters. */
  record ReadPickedTime() implements Mutation {}

  record DeleteColumn(Column column) implements Mutation {}

  record DeleteFamily(String family) implements Mutation {}

  record DeleteRow() implements Mutation {}

  /**
   * Deletes the versions in a range of time.
   *
   * @param family null for the whole row
   * @param qualifier null for the whole family
   * @param times null for all up to the timestamp that the shard picks for the change
   */
  record DeleteTimes(
      @Nullable String family, byte @Nullable [] qualifier, @Nullable TimeRange times)
      implements Mutation {
    /**
     * Whether it may leave older versions. Then it must also remove those that were past the limit
     * on versions, or they would come back.
     */
    public boolean sparesOlder() {
      return times != null && times.first() > 0;
    }
  }

  /** The nth of these for a column deletes the nth newest version that it had before the change. */
  record DeleteNewest(Column column) implements Mutation {}
}
