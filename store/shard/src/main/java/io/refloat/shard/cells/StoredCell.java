package io.refloat.shard.cells;

import io.refloat.shard.model.KeyRange;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A movable view of a put or a tombstone that lies in arrays of bytes, which never change. It also
 * serves as a key to seek to.
 *
 * <p>Cells sort by row, family id, qualifier, {@link CellType}, falling timestamp and falling
 * {@link Sequence}. A tombstone has no timestamp: it hides the cells in its scope that have an
 * earlier sequence, or those of them that its value names (see {@link Deletions}). A family's
 * tombstone has an empty qualifier, and a row's also has {@link #NO_FAMILY}.
 */
public final class StoredCell implements Comparable<StoredCell> {
  public static final int NO_FAMILY = -1;
  public static final int AFTER_FAMILIES = Integer.MAX_VALUE;

  /** In the tag of a stored cell whose limits version is not 0, in every format. */
  public static final int HAS_LIMITS_VERSION = 8;

  /** In the tag of a put whose timestamp a server picked, in every format. */
  public static final int PICKED = 64;

  private static final int LONGER_THAN_ANY_ROW_KEY = 8 << 10;

  private static final byte[] NOTHING = {};

  private byte[] bytes = NOTHING;
  private int rowFrom;
  private int rowTo;
  private CellType kind = CellType.DELETE_ROW;
  private int family = NO_FAMILY;
  private byte[] qualifierArray = NOTHING;
  private int qualifierFrom;
  private int qualifierTo;
  private long timestamp = Long.MAX_VALUE;
  private long epoch = Long.MAX_VALUE;
  private long counter = Long.MAX_VALUE;
  private int limitsVersion;
  private boolean picked;
  private byte[] valueArray = NOTHING;
  private int valueFrom;
  private int valueTo;

  /** If not null, the bytes in place of the value only say where it lies. */
  private @Nullable ChunkedValues chunks;

  private int chunkedBytes;

  /** A key just before every cell of a row. */
  public static StoredCell beforeRow(byte[] row) {
    var key = new StoredCell();
    key.readRow(new ByteReader(row), row.length);
    return key;
  }

  /** A key just before every cell of a column of this row. */
  public StoredCell beforeColumn(int family, byte[] qualifier) {
    StoredCell key = beforeFamily(family);
    key.readColumn(CellType.DELETE_COLUMN, family, new ByteReader(qualifier), qualifier.length);

    return key;
  }

  /** A key just before every cell of a family of this row. */
  public StoredCell beforeFamily(int family) {
    var key = new StoredCell();
    key.bytes = bytes;
    key.rowFrom = rowFrom;
    key.rowTo = rowTo;
    key.family = family;
    return key;
  }

  /** A key just after everything that a tombstone of this kind would cover, were it here. */
  public StoredCell afterScopeOf(CellType scope) {
    return switch (scope) {
      case DELETE_ROW -> beforeFamily(AFTER_FAMILIES);
      case DELETE_FAMILY -> beforeFamily(family + 1);
      case DELETE_COLUMN, PUT -> afterAllOf(CellType.PUT);
    };
  }

  /** A key just after the cells of one kind in this column. */
  public StoredCell afterAllOf(CellType kind) {
    StoredCell key = copy();
    key.kind = kind;
    key.timestamp = -1;
    return key;
  }

  /** A key just before this column's puts at or below a timestamp. */
  public StoredCell beforeVersion(long timestamp) {
    StoredCell key = afterAllOf(CellType.PUT);
    key.setVersion(timestamp, Long.MAX_VALUE, Long.MAX_VALUE);
    return key;
  }

  /** A key after every row of {@code range}, and before any other that is higher. */
  public static StoredCell atEndOf(KeyRange range) {
    byte[] end = range.end();
    if (end.length == 0) {
      end = new byte[LONGER_THAN_ANY_ROW_KEY];
      Arrays.fill(end, (byte) 0xff);
    }
    return beforeRow(end);
  }

  /** A short key that is not before this cell, and is before {@code next}. */
  public StoredCell separatorBefore(StoredCell next) {
    int same = Arrays.mismatch(bytes, rowFrom, rowTo, next.bytes, next.rowFrom, next.rowTo);
    if (same < 0) {
      return this;
    }
    // The start of the next row, up to its first difference, lies between the two if it is shorter.
    boolean isShorter = same + 1 < next.rowTo - next.rowFrom;
    StoredCell key = (isShorter ? next : this).afterScopeOf(CellType.DELETE_ROW);
    key.rowTo = isShorter ? next.rowFrom + same + 1 : rowTo;
    return key;
  }

  /** Whether this is a key just after everything in its row. */
  public boolean isAfterRow() {
    return family == AFTER_FAMILIES;
  }

  /** A view that stays here when this one moves on. */
  public StoredCell copy() {
    var copy = new StoredCell();
    copy.moveTo(this);
    return copy;
  }

  public void moveTo(StoredCell other) {
    bytes = other.bytes;
    rowFrom = other.rowFrom;
    rowTo = other.rowTo;
    kind = other.kind;
    family = other.family;
    qualifierArray = other.qualifierArray;
    qualifierFrom = other.qualifierFrom;
    qualifierTo = other.qualifierTo;
    setVersion(other.timestamp, other.epoch, other.counter);
    limitsVersion = other.limitsVersion;
    picked = other.picked;
    valueArray = other.valueArray;
    valueFrom = other.valueFrom;
    valueTo = other.valueTo;
    chunks = other.chunks;
    chunkedBytes = other.chunkedBytes;
  }

  public void readRow(ByteReader in, int length) {
    bytes = in.array();
    rowFrom = in.skip(length);
    rowTo = rowFrom + length;
  }

  public void readColumn(CellType kind, int family, ByteReader in, int qualifierLength) {
    this.kind = kind;
    this.family = family;
    qualifierArray = in.array();
    qualifierFrom = in.skip(qualifierLength);
    qualifierTo = qualifierFrom + qualifierLength;
  }

  public void setVersion(long timestamp, long epoch, long counter) {
    this.timestamp = timestamp;
    this.epoch = epoch;
    this.counter = counter;
  }

  /** Takes what {@code tag} says in every format, and the limits version if there is one. */
  public void readLimitsVersion(int tag, ByteReader in) {
    setLimitsVersion(tag, (tag & HAS_LIMITS_VERSION) == 0 ? 0 : in.readVarInt());
  }

  /** The same, where the limits version is not stored next. */
  public void setLimitsVersion(int tag, int version) {
    picked = (tag & PICKED) != 0;
    limitsVersion = version;
  }

  public void readValue(ByteReader in, int length) {
    valueArray = in.array();
    valueFrom = in.skip(length);
    valueTo = valueFrom + length;
    chunks = null;
  }

  /** What has been read as the value holds the places of so many bytes in {@code source}. */
  public void setChunked(ChunkedValues source, int valueBytes) {
    chunks = source;
    chunkedBytes = valueBytes;
  }

  public CellType kind() {
    return kind;
  }

  public int family() {
    return family;
  }

  public long timestamp() {
    return timestamp;
  }

  public long epoch() {
    return epoch;
  }

  public long counter() {
    return counter;
  }

  /** Of a put: how often its family's limits had been raised when it was written. */
  public int limitsVersion() {
    return limitsVersion;
  }

  /** Of a put: whether a server picked its timestamp, rather than a client. */
  public boolean isPicked() {
    return picked;
  }

  public Sequence sequence() {
    return new Sequence(epoch, counter);
  }

  /** The array that its row key lies in. */
  public byte[] array() {
    return bytes;
  }

  public int rowFrom() {
    return rowFrom;
  }

  public int rowTo() {
    return rowTo;
  }

  /**
   * Eight bytes of the row from {@code depth} on, padded with zeros: they sort as rows do, or tie.
   */
  public long rowBytesFrom(int depth) {
    return ByteReader.head(bytes, rowFrom + depth, rowTo);
  }

  public byte[] copyRow() {
    return Arrays.copyOfRange(bytes, rowFrom, rowTo);
  }

  public ByteReader qualifier() {
    return new ByteReader(qualifierArray, qualifierFrom, qualifierTo);
  }

  public byte[] copyQualifier() {
    return Arrays.copyOfRange(qualifierArray, qualifierFrom, qualifierTo);
  }

  /** May have to fetch it. */
  public byte[] copyValue() {
    if (chunks == null) {
      return Arrays.copyOfRange(valueArray, valueFrom, valueTo);
    }
    var value = new ByteWriter(chunkedBytes);
    forEachPartOfValue(
        part -> value.write(part.array(), part.position(), part.position() + part.remaining()));
    return value.array();
  }

  /** May have to fetch them. */
  public void forEachPartOfValue(Consumer<ByteReader> action) {
    if (chunks == null) {
      action.accept(value());
    } else {
      chunks.read(value(), chunkedBytes, action);
    }
  }

  public boolean isChunked() {
    return chunks != null;
  }

  /** Of a cell that is chunked, this is only the places of the chunks. */
  public ByteReader value() {
    return new ByteReader(valueArray, valueFrom, valueTo);
  }

  public int valueBytes() {
    return chunks == null ? valueTo - valueFrom : chunkedBytes;
  }

  /** Of its qualifier and its value. */
  public int columnBytes() {
    return qualifierTo - qualifierFrom + valueBytes();
  }

  /** Writes the qualifier's length and then its bytes. */
  public void writeQualifier(ByteWriter out) {
    out.writeSized(qualifierArray, qualifierFrom, qualifierTo);
  }

  public boolean isBeforeEndOf(KeyRange range) {
    return range.endsAfter(bytes, rowFrom, rowTo);
  }

  public boolean hasRowOf(StoredCell other) {
    return sharesRowWith(other)
        || Arrays.equals(bytes, rowFrom, rowTo, other.bytes, other.rowFrom, other.rowTo);
  }

  /** Whether the two row keys are equally long, and differ at most in so many last bytes. */
  public boolean hasRowLike(StoredCell other, int lastBytes) {
    int head = Math.max(rowTo - rowFrom - lastBytes, 0);
    return sharesRowWith(other)
        || (rowTo - rowFrom == other.rowTo - other.rowFrom
            && Arrays.equals(
                bytes, rowFrom, rowFrom + head, other.bytes, other.rowFrom, other.rowFrom + head));
  }

  /** A block and an edit each hold a row's key once, so most comparisons end here. */
  private boolean sharesRowWith(StoredCell other) {
    return rowFrom == other.rowFrom && rowTo == other.rowTo && sharesArrayWith(other);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean sharesArrayWith(StoredCell other) {
    return bytes == other.bytes;
  }

  public boolean hasColumn(int wantedFamily, byte[] qualifier) {
    if (family != wantedFamily || qualifierTo - qualifierFrom != qualifier.length) {
      return false;
    }
    // Neighbouring qualifiers differ at their ends.
    for (int at = qualifier.length - 1; at >= 0; at--) {
      if (qualifierArray[qualifierFrom + at] != qualifier[at]) {
        return false;
      }
    }
    return true;
  }

  public boolean hasQualifierOf(StoredCell other) {
    return compareQualifiers(other) == 0;
  }

  public int compareRows(StoredCell other) {
    return sharesRowWith(other)
        ? 0
        : Arrays.compareUnsigned(bytes, rowFrom, rowTo, other.bytes, other.rowFrom, other.rowTo);
  }

  @Override
  public int compareTo(StoredCell other) {
    int order = compareRows(other);
    return order != 0 ? order : compareWithinRow(other);
  }

  public int compareWithinRow(StoredCell other) {
    if (family != other.family) {
      return Integer.compare(family, other.family);
    }
    int order = compareQualifiers(other);
    if (order != 0) {
      return order;
    }
    if (kind != other.kind) {
      return kind.compareTo(other.kind);
    }
    if (timestamp != other.timestamp) {
      return Long.compare(other.timestamp, timestamp);
    }
    if (epoch != other.epoch) {
      return Long.compare(other.epoch, epoch);
    }
    return Long.compare(other.counter, counter);
  }

  private int compareQualifiers(StoredCell other) {
    int length = qualifierTo - qualifierFrom;
    if (length <= Long.BYTES && length == other.qualifierTo - other.qualifierFrom) {
      return Long.compareUnsigned(
          ByteReader.number(qualifierArray, qualifierFrom, qualifierTo),
          ByteReader.number(other.qualifierArray, other.qualifierFrom, other.qualifierTo));
    }
    return Arrays.compareUnsigned(
        qualifierArray,
        qualifierFrom,
        qualifierTo,
        other.qualifierArray,
        other.qualifierFrom,
        other.qualifierTo);
  }
}
