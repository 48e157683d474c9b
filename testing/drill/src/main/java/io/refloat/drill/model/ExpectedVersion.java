package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;

/** A version that was written, and has not certainly been deleted, replaced or hidden. */
final class ExpectedVersion {
  /** In place of a change's number, for a timestamp that the client chose. */
  static final long CHOSEN = 0;

  final ByteString value;

  /** The number of the change for which the server picked the timestamp, or {@link #CHOSEN}. */
  final long pickedFor;

  /** One that the server picked is known only roughly until it has been read. */
  Interval timestamp;

  boolean possiblyHidden;

  ExpectedVersion(ByteString value, Interval timestamp, long pickedFor) {
    this.value = value;
    this.timestamp = timestamp;
    this.pickedFor = pickedFor;
  }

  boolean isCertainlyNewerThan(ExpectedVersion other) {
    return bothPicked(other)
        ? pickedFor > other.pickedFor
        : timestamp.from() > other.timestamp.to();
  }

  boolean mayBeNewerThan(ExpectedVersion other) {
    return this != other && !other.isCertainlyNewerThan(this);
  }

  /** That a server picks the very microsecond which the client chose is too rare to allow for. */
  boolean hasTimestampOf(ExpectedVersion other) {
    return bothPicked(other)
        ? pickedFor == other.pickedFor
        : timestamp.isExact() && timestamp.equals(other.timestamp);
  }

  boolean is(Cell cell) {
    return timestamp.contains(cell.timestampMicros()) && value.equals(cell.value());
  }

  ExpectedVersion copy() {
    var copy = new ExpectedVersion(value, timestamp, pickedFor);
    copy.possiblyHidden = possiblyHidden;
    return copy;
  }

  private boolean bothPicked(ExpectedVersion other) {
    return pickedFor != CHOSEN && other.pickedFor != CHOSEN;
  }

  @Override
  public String toString() {
    return ModelValues.describe(value) + "@" + timestamp + (possiblyHidden ? "?" : "");
  }
}
