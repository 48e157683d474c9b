package io.refloat.coordinator.format;

import com.google.common.collect.Streams;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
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
import io.refloat.environment.TimeSteps;
import io.refloat.protocol.table.Granularity;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.Locator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Writes values one after another, for a {@link StateDecoder} to read in the same order. */
final class StateEncoder {
  static final List<Automation> AUTOMATIONS =
      List.of(Automation.BALANCE, Automation.SPLIT, Automation.MERGE);
  static final List<Granularity> GRANULARITIES =
      List.of(Granularity.MICROS, Granularity.MILLIS, Granularity.ANY_MILLIS);

  private static final int RECORD_BUFFER_BYTES = 64;
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final CodedOutputStream out;

  private StateEncoder(CodedOutputStream out) {
    this.out = out;
  }

  static byte[] toBytes(Consumer<StateEncoder> writing) {
    var bytes = new ByteArrayOutputStream(RECORD_BUFFER_BYTES);
    new StateEncoder(CodedOutputStream.newInstance(bytes, RECORD_BUFFER_BYTES)).all(writing);
    return bytes.toByteArray();
  }

  static void toStream(OutputStream stream, Consumer<StateEncoder> writing) {
    new StateEncoder(CodedOutputStream.newInstance(stream, STREAM_BUFFER_BYTES)).all(writing);
  }

  StateEncoder number(long value) {
    return write(() -> out.writeUInt64NoTag(value));
  }

  StateEncoder flag(boolean value) {
    return write(() -> out.writeBoolNoTag(value));
  }

  StateEncoder text(String value) {
    return write(() -> out.writeStringNoTag(value));
  }

  StateEncoder key(RowKey key) {
    return bytes(key.bytes());
  }

  StateEncoder bytes(byte[] value) {
    return write(() -> out.writeByteArrayNoTag(value));
  }

  /** The message that merging the parts would give. It goes through them twice, and keeps none. */
  StateEncoder messageInParts(Iterable<? extends MessageLite> parts) {
    number(Streams.stream(parts).mapToLong(MessageLite::getSerializedSize).sum());
    parts.forEach(part -> write(() -> part.writeTo(out)));
    return this;
  }

  /** One of {@code stored}, by its position there. */
  <T> StateEncoder choice(T value, List<T> stored) {
    return number(stored.indexOf(value));
  }

  <T> StateEncoder list(Collection<T> values, BiConsumer<StateEncoder, T> each) {
    number(values.size());
    values.forEach(value -> each.accept(this, value));
    return this;
  }

  StateEncoder shardId(ShardId id) {
    return number(id.value());
  }

  StateEncoder table(TableId id) {
    return number(id.value());
  }

  StateEncoder server(IncarnationId server) {
    return number(server.value());
  }

  StateEncoder automation(Automation automation) {
    return choice(automation, AUTOMATIONS);
  }

  StateEncoder granularity(Granularity granularity) {
    return choice(granularity, GRANULARITIES);
  }

  StateEncoder millis(Duration duration) {
    return number(duration.toMillis());
  }

  StateEncoder range(RowKeyRange range) {
    return key(range.start()).key(range.end());
  }

  StateEncoder family(FamilyDescriptor family) {
    return number(family.id())
        .text(family.name())
        .number(family.maxVersions())
        .number(family.maxAgeMicros())
        .list(family.former(), StateEncoder::formerLimits);
  }

  private StateEncoder formerLimits(FormerLimitsDescriptor limits) {
    return number(limits.version())
        .number(limits.maxVersions())
        .number(limits.maxAgeMicros())
        .number(limits.endedMicros());
  }

  StateEncoder goal(TargetState goal) {
    return switch (goal) {
      case TargetState.Open() -> number(0);
      case TargetState.Flush(long request) -> number(1).number(request);
      case TargetState.Flushed(long request) -> number(2).number(request);
      case TargetState.OpenOn(var server) -> number(3).server(server);
      case TargetState.Closed() -> number(4);
      case TargetState.Discarded() -> number(5);
      case TargetState.Maintain(long request, boolean compact) ->
          number(compact ? 21 : 20).number(request);
      case TargetState.Maintained(long request) -> number(22).number(request);
    };
  }

  /** Fills the place of a read lease, which earlier releases stored. */
  StateEncoder unusedLease() {
    return number(0);
  }

  StateEncoder version(VersionRecord version) {
    return number(version.active().number()).flag(version.announced());
  }

  StateEncoder time(TimeRecord time) {
    TimeSteps steps = time.steps();
    return number(time.runningMicros())
        .number(steps.count())
        .number(steps.shiftMicros())
        .list(steps.former(), (_, line) -> number(line.shiftMicros()).number(line.leftMicros()))
        .flag(time.inDoubt())
        .number(time.machines())
        .number(time.countedMicros());
  }

  StateEncoder span(Span span) {
    return number(span.first()).number(span.end()).number(span.bytes()).locator(span.locator());
  }

  StateEncoder locator(Locator locator) {
    return bytes(locator.toBytes());
  }

  StateEncoder place(CheckpointRef.Place place) {
    number(place.file()).write(() -> out.writeBytesNoTag(place.locator()));
    return number(place.offset()).number(place.bytes()).number(place.tailEntry());
  }

  private void all(Consumer<StateEncoder> writing) {
    writing.accept(this);
    write(out::flush);
  }

  private StateEncoder write(Write write) {
    try {
      write.run();
      return this;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private interface Write {
    void run() throws IOException;
  }
}
