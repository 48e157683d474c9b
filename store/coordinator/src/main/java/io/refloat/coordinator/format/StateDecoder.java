package io.refloat.coordinator.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.Automation;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.FormerLimitsDescriptor;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TargetState;
import io.refloat.coordinator.state.TimeRecord;
import io.refloat.coordinator.state.VersionRecord;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.TimeSteps;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.Locator;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads what an {@link StateEncoder} wrote. Java evaluates arguments in order, which this relies
 * on.
 */
final class StateDecoder {
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final CodedInputStream in;

  StateDecoder(ByteBuffer bytes) {
    in = CodedInputStream.newInstance(bytes);
  }

  StateDecoder(InputStream stream) {
    in = CodedInputStream.newInstance(stream, STREAM_BUFFER_BYTES);
  }

  static IllegalArgumentException unknown(String what, long tag) {
    return new IllegalArgumentException(
        "unknown " + what + " " + tag + ": was it written by a later version of Refloat?");
  }

  long number() {
    try {
      return in.readUInt64();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int integer() {
    return Math.toIntExact(number());
  }

  boolean flag() {
    return number() != 0;
  }

  String text() {
    try {
      return in.readString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  RowKey key() {
    return RowKey.decoded(bytes());
  }

  byte[] bytes() {
    try {
      return in.readByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T> T message(Parser<T> parser) {
    try {
      return parser.parseFrom(bytes());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a message that may be too large to hold, as messages that have one field each. */
  <T> void messageInParts(Parser<T> parser, Consumer<T> each) {
    try {
      int outer = in.pushLimit(integer());
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        UnknownFieldSet.Builder field = UnknownFieldSet.newBuilder();
        field.mergeFieldFrom(tag, in);
        each.accept(parser.parseFrom(field.build().toByteArray()));
      }
      in.popLimit(outer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T> T choice(List<T> stored) {
    int position = integer();
    if (position < 0 || position >= stored.size()) {
      throw unknown(stored.getFirst().getClass().getSimpleName(), position);
    }
    return stored.get(position);
  }

  <T> List<T> list(Function<StateDecoder, T> each) {
    long size = number();
    // Nearly all of a log's lists are this short, and a replay's time goes into collecting.
    if (size == 0 || size == 1) {
      in.resetSizeCounter();
      return size == 0 ? List.of() : List.of(each.apply(this));
    }
    var values = new ArrayList<T>();
    for (long left = size; left > 0; left--) {
      // Protobuf's limit of 2 GB is meant for one message, not for a whole snapshot.
      in.resetSizeCounter();
      values.add(each.apply(this));
    }
    return values;
  }

  ShardId shardId() {
    return new ShardId(number());
  }

  TableId table() {
    return new TableId(number());
  }

  IncarnationId server() {
    return new IncarnationId(number());
  }

  AssignmentEpoch epoch() {
    return new AssignmentEpoch(number());
  }

  Automation automation() {
    return choice(StateEncoder.AUTOMATIONS);
  }

  /** A table that was stored without one has microseconds. */
  Granularity granularity(boolean isStored) {
    return isStored ? choice(StateEncoder.GRANULARITIES) : Granularity.MICROS;
  }

  Duration millis() {
    return Duration.ofMillis(number());
  }

  RowKeyRange range() {
    RowKey start = key();
    RowKey end = key();
    return start.isUnbounded() && end.isUnbounded() ? RowKeyRange.ALL : new RowKeyRange(start, end);
  }

  FamilyDescriptor family() {
    return new FamilyDescriptor(
        integer(), text(), integer(), number(), list(StateDecoder::formerLimits));
  }

  private FormerLimitsDescriptor formerLimits() {
    return new FormerLimitsDescriptor(integer(), integer(), number(), number());
  }

  TargetState goal() {
    int tag = integer();
    return switch (tag) {
      case 0 -> new TargetState.Open();
      case 1 -> new TargetState.Flush(number());
      case 2 -> new TargetState.Flushed(number());
      case 3 -> new TargetState.OpenOn(server());
      case 4 -> new TargetState.Closed();
      case 5 -> new TargetState.Discarded();
      case 20, 21 -> new TargetState.Maintain(number(), tag == 21);
      case 22 -> new TargetState.Maintained(number());
      default -> throw unknown("goal", tag);
    };
  }

  CheckpointRef.Place place() {
    try {
      return new CheckpointRef.Place(number(), in.readBytes(), number(), integer(), number());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Skips the length of a read lease, which earlier releases stored. */
  StateDecoder pastLease() {
    var _ = number();
    return this;
  }

  VersionRecord version() {
    return new VersionRecord(new ClusterVersion(integer()), flag());
  }

  TimeRecord time() {
    return new TimeRecord(
        number(),
        new TimeSteps(number(), number(), list(_ -> new TimeSteps.Line(number(), number()))),
        flag(),
        integer(),
        number());
  }

  Span span() {
    return new Span(number(), number(), number(), locator());
  }

  Locator locator() {
    return Locator.wrap(bytes());
  }
}
