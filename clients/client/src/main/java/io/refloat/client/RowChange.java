package io.refloat.client;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.refloat.protocol.CellsDigest;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Append;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Column;
import io.refloat.protocol.data.Condition;
import io.refloat.protocol.data.DeleteTimes;
import io.refloat.protocol.data.Increment;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.table.Granularity;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Mutations of one row, which take effect in order, all or none, exactly once. A delete removes
 * what exists and hides no later put. Text is taken as UTF-8. What is too large is refused here,
 * with {@code INVALID}.
 */
public final class RowChange {
  /** Room for the shard, number and stamp that routing adds. */
  private static final int ROUTING_BYTES = 64;

  private final Change.Builder change = Change.newBuilder();

  private RowChange(ByteString row) {
    change.setRow(checkedKey(row));
  }

  public static RowChange of(ByteString row) {
    return new RowChange(row);
  }

  public static RowChange of(String row) {
    return of(Utf8Text.bytesOf(row));
  }

  public ByteString row() {
    return change.getRow();
  }

  /** Adds a version with the server's timestamp, which never goes back. */
  public RowChange put(String family, ByteString qualifier, ByteString value) {
    return add(Mutation.newBuilder().setPut(putOf(family, qualifier, value)));
  }

  public RowChange put(String family, String qualifier, String value) {
    return put(family, Utf8Text.bytesOf(qualifier), Utf8Text.bytesOf(value));
  }

  /**
   * Sets the version with this timestamp. Reads return the highest timestamp first. A table whose
   * granularity is milliseconds refuses any but a multiple of 1000. A family with a limit on age
   * refuses it while this machine's clock is over 10 s behind the cluster's, as it would expire
   * early.
   */
  public RowChange put(
      String family, ByteString qualifier, long timestampMicros, ByteString value) {
    return add(Mutation.newBuilder().setPut(putOf(family, qualifier, timestampMicros, value)));
  }

  /**
   * The same for a caller who may know timestamps only to the millisecond. At a whole one, it
   * replaces the newest version in that millisecond that a server stamped, if there is any, and
   * takes its timestamp. The server must look at the row for that, unless the table's granularity
   * is milliseconds.
   */
  public RowChange putInPlace(
      String family, ByteString qualifier, long timestampMicros, ByteString value) {
    return add(putOf(family, qualifier, timestampMicros, value), Put.TimestampUse.IN_PLACE);
  }

  /**
   * Like {@link #putInPlace}, for a caller who certainly knows only milliseconds, and so means the
   * newest version in this one whoever stamped it.
   */
  public RowChange putInPlaceOfAny(
      String family, ByteString qualifier, long timestampMicros, ByteString value) {
    return add(putOf(family, qualifier, timestampMicros, value), Put.TimestampUse.IN_PLACE_OF_ANY);
  }

  /** Sets the version with this timestamp, once that is rounded down to the table's granularity. */
  public RowChange putRounded(
      String family, ByteString qualifier, long timestampMicros, ByteString value) {
    return add(putOf(family, qualifier, timestampMicros, value), Put.TimestampUse.ROUNDED);
  }

  /**
   * Sets a version that is a copy of a {@linkplain Cell#picked picked} one. It counts as stamped by
   * a server, so that {@link #putInPlace} treats it as it does the original.
   */
  public RowChange putPicked(
      String family, ByteString qualifier, long timestampMicros, ByteString value) {
    return add(putOf(family, qualifier, timestampMicros, value), Put.TimestampUse.PICKED);
  }

  /** Adds to a counter of 8 bytes, big-endian. A missing cell counts as 0. */
  public RowChange increment(String family, ByteString qualifier, long amount) {
    var increment =
        Increment.newBuilder()
            .setFamily(family)
            .setQualifier(checkedQualifier(qualifier))
            .setAmount(amount);
    return add(Mutation.newBuilder().setIncrement(increment));
  }

  /**
   * Adds bytes to the end of the newest value, and is stamped as an increment is. A missing cell
   * counts as empty. If the values that the change makes so have over 10 MB together, it fails with
   * a {@link ValueTooLargeException}. It needs cluster version 11.
   */
  public RowChange append(String family, ByteString qualifier, ByteString suffix) {
    var append =
        Append.newBuilder().setColumn(column(family, qualifier)).setSuffix(checkedValue(suffix));
    return add(Mutation.newBuilder().setAppend(append));
  }

  /**
   * Has each increment, append and {@link #putNewest} go above the stored newest version, and never
   * replace it. In a table of milliseconds, a column that gets over 1,000 a second then runs ahead
   * of the time, as in HBase. It needs cluster version 11.
   */
  public RowChange addingVersions() {
    change.setAddsVersions(true);
    return this;
  }

  /**
   * Counts every timestamp that the change gives or returns in milliseconds, whatever a parameter's
   * name says. {@link Cells} in a condition have their own unit. A table of microseconds refuses
   * it. It needs cluster version 11.
   */
  public RowChange inMillis() {
    change.setInMillis(true);
    return this;
  }

  /** Adds a version that is the newest, even if another has a timestamp in the future. */
  public RowChange putNewest(String family, ByteString qualifier, ByteString value) {
    return add(Mutation.newBuilder().setPutNewest(putOf(family, qualifier, value)));
  }

  /**
   * Has an increment or {@link #putNewest} replace a newest version whose timestamp lies in the
   * future, as Bigtable does. Otherwise it adds one a microsecond later, if the table has those.
   */
  public RowChange keepingFutureTimestamps() {
    change.setKeepsFutureTimestamps(true);
    return this;
  }

  /**
   * For a proxy: says that the timestamps were chosen by a caller whose clock is so far ahead of
   * this machine's, or behind it if that is negative. Servers then compare that clock with their
   * time, and refuse a put that would expire sooner than the caller expects.
   */
  public RowChange stampedByClockAhead(Duration ahead) {
    change.setAuthorAheadMicros(TimeUnit.MICROSECONDS.convert(ahead));
    return this;
  }

  /**
   * For a proxy whose caller may send a change again through another. All changes of a row with the
   * same token and step share one outcome, for as long as the shard remembers it.
   *
   * @param step tells apart the changes that one request leads to
   * @param firstSentMillis unless 0, a change that may have been forgotten fails with {@code
   *     FORGOTTEN}
   */
  public RowChange withIdempotencyToken(ByteString token, int step, long firstSentMillis) {
    ByteBuffer hash =
        ByteBuffer.wrap(
            Hashing.sha256()
                .newHasher()
                .putInt(step)
                .putInt(token.size())
                .putBytes(token.concat(row()).toByteArray())
                .hash()
                .asBytes());
    change
        .getSharedIdBuilder()
        .setClientId(hash.getLong())
        .setNumber(Integer.toUnsignedLong(hash.getInt()))
        .setStamp(firstSentMillis);
    return this;
  }

  /**
   * Adds one to the result's {@linkplain WriteResult#counters counters}: the timestamp of the
   * cell's newest version, as the mutations so far have left it, or -1 if it has none.
   */
  public RowChange readTimestamp(String family, ByteString qualifier) {
    return add(Mutation.newBuilder().setReadTimestamp(column(family, qualifier)));
  }

  /**
   * Adds one to the result's {@linkplain WriteResult#counters counters}: the timestamp that the
   * server gives to this change's puts that have none. It needs cluster version 12.
   */
  public RowChange readPickedTime() {
    return add(Mutation.newBuilder().setReadPickedTime(true));
  }

  /**
   * Adds one to the result's {@linkplain WriteResult#values values}: that of the cell's newest
   * version, as the mutations so far have left it, or an empty one. If they have over 256 KB
   * together, the change fails with a {@link ValueTooLargeException}. It needs cluster version 11.
   */
  public RowChange readValue(String family, ByteString qualifier) {
    return add(Mutation.newBuilder().setReadValue(column(family, qualifier)));
  }

  /** Deletes every version of a cell. */
  public RowChange deleteColumn(String family, ByteString qualifier) {
    return add(Mutation.newBuilder().setDeleteColumn(column(family, qualifier)));
  }

  public RowChange deleteFamily(String family) {
    return add(Mutation.newBuilder().setDeleteFamily(family));
  }

  public RowChange deleteRow() {
    return add(Mutation.newBuilder().setDeleteRow(true));
  }

  /**
   * Deletes the versions in a range of time. One that was past the family's limit does not take
   * their place. No increment, append or read of the column may follow in this change. It needs
   * cluster version 11, as do the other deletes by time.
   */
  public RowChange deleteColumn(String family, ByteString qualifier, Times times) {
    return add(times.toDelete().setFamily(family).setQualifier(checkedQualifier(qualifier)));
  }

  public RowChange deleteFamily(String family, Times times) {
    return add(times.toDelete().setFamily(family));
  }

  public RowChange deleteRow(Times times) {
    return add(times.toDelete());
  }

  /**
   * Deletes at the timestamp of the newest version that the column had before this change, if it
   * had any. A second call for the column takes the second newest, and so on.
   */
  public RowChange deleteNewestVersion(String family, ByteString qualifier) {
    return add(Mutation.newBuilder().setDeleteNewest(column(family, qualifier)));
  }

  /** Makes the whole change depend on the row passing a test. */
  public RowChange onlyIf(ColumnTest test) {
    return when(Condition.newBuilder().setTest(test.message));
  }

  /**
   * Has puts with no timestamp take that of the version which the change {@linkplain
   * #onlyIf(ColumnTest) tests}, if that lies in the future.
   */
  public RowChange notBeforeTestedCell() {
    change.setNotBeforeTested(true);
    return this;
  }

  /** Makes the whole change depend on the newest version of a cell having this value. */
  public RowChange onlyIf(String family, ByteString qualifier, ByteString value) {
    return when(Condition.newBuilder().setColumn(column(family, qualifier)).setValue(value));
  }

  /** Makes the whole change depend on a cell having no version. */
  public RowChange onlyIfAbsent(String family, ByteString qualifier) {
    return when(Condition.newBuilder().setColumn(column(family, qualifier)));
  }

  /** Makes the whole change depend on the row having any of the {@code selected} cells. */
  public RowChange onlyIfAny(Cells selected) {
    return when(Condition.newBuilder().setSelection(selected.anyOne().selection));
  }

  /**
   * Makes the whole change depend on a read of {@code selected} still returning {@code cells},
   * which may be none. A caller that reads, decides, writes with this condition, and begins again
   * if it is not met, changes a row atomically by any rule. The cells may have at most 32 MB.
   */
  public RowChange onlyIfUnchanged(Cells selected, List<Cell> cells) {
    var digest = new CellsDigest();
    for (Cell cell : cells) {
      digest.add(
          cell.family(),
          cell.qualifier().asReadOnlyByteBuffer(),
          cell.timestampMicros(),
          cell.value().asReadOnlyByteBuffer());
    }
    return when(Condition.newBuilder().setSelection(selected.selection).setDigest(digest.finish()));
  }

  /** The change as it stands now. */
  Change toMessage() {
    if (change.getMutationsCount() == 0) {
      throw RefloatException.invalid("a change needs at least one mutation");
    }
    Change message = change.build();
    checkSize("a change", message.getSerializedSize() + ROUTING_BYTES, Limits.MAX_CHANGE_BYTES);
    return message;
  }

  /** Throws {@code INVALID} unless a table can hold such a cell. */
  public static void checkCell(ByteString row, ByteString qualifier, ByteString value) {
    checkedKey(row);
    checkedQualifier(qualifier);
    checkedValue(value);
  }

  /** Returns the timestamp, or throws {@code INVALID} if such a table cannot hold it. */
  public static long checkedTimestamp(long micros, Granularity granularity) {
    if (micros < 0) {
      throw RefloatException.invalid("a timestamp cannot be negative: " + micros);
    }
    if (granularity != Granularity.MICROS && micros % 1_000 != 0) {
      throw RefloatException.invalid(
          "the table's granularity is milliseconds, so a timestamp must be a multiple of 1000");
    }
    return micros;
  }

  static ByteString checkedKey(ByteString row) {
    if (row.isEmpty()) {
      throw RefloatException.invalid("a row key cannot be empty");
    }
    checkSize("a row key", row.size(), Limits.MAX_ROW_KEY_BYTES);
    return row;
  }

  static Column column(String family, ByteString qualifier) {
    return Column.newBuilder().setFamily(family).setQualifier(checkedQualifier(qualifier)).build();
  }

  private RowChange when(Condition.Builder condition) {
    if (change.hasCondition()) {
      throw RefloatException.invalid("a change can have only one condition");
    }
    change.setCondition(condition);
    return this;
  }

  private RowChange add(DeleteTimes.Builder delete) {
    return add(Mutation.newBuilder().setDeleteTimes(delete));
  }

  private RowChange add(Put.Builder put, Put.TimestampUse use) {
    return add(Mutation.newBuilder().setPut(put.setTimestampUse(use)));
  }

  private RowChange add(Mutation.Builder mutation) {
    if (change.getMutationsCount() == Limits.MAX_MUTATIONS_PER_CHANGE) {
      throw RefloatException.invalid(
          "a change has at most " + Limits.MAX_MUTATIONS_PER_CHANGE + " mutations");
    }
    change.addMutations(mutation);
    return this;
  }

  private static Put.Builder putOf(
      String family, ByteString qualifier, long timestampMicros, ByteString value) {
    return putOf(family, qualifier, value)
        .setTimestampMicros(checkedTimestamp(timestampMicros, Granularity.MICROS));
  }

  private static Put.Builder putOf(String family, ByteString qualifier, ByteString value) {
    return Put.newBuilder()
        .setFamily(family)
        .setQualifier(checkedQualifier(qualifier))
        .setValue(checkedValue(value));
  }

  static ByteString checkedValue(ByteString value) {
    checkSize("a value", value.size(), Limits.MAX_VALUE_BYTES);
    return value;
  }

  private static ByteString checkedQualifier(ByteString qualifier) {
    checkSize("a qualifier", qualifier.size(), Limits.MAX_QUALIFIER_BYTES);
    return qualifier;
  }

  private static void checkSize(String what, int bytes, int limit) {
    if (bytes > limit) {
      throw RefloatException.invalid(
          "%s may have at most %d bytes, and this has %d".formatted(what, limit, bytes));
    }
  }
}
