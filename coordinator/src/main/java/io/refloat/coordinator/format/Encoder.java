package io.refloat.coordinator.format;

import com.google.protobuf.CodedOutputStream;
import io.refloat.coordinator.state.Automation;
import io.refloat.coordinator.state.Family;
import io.refloat.coordinator.state.FormerLimits;
import io.refloat.coordinator.state.Goal;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.KeyRange;
import io.refloat.coordinator.state.Manifest;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TimeRecord;
import io.refloat.environment.TimeSteps;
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

/** Writes values one after another, for a {@link Decoder} to read in the same order. */
final class Encoder {
  static final List<Automation> AUTOMATIONS =
      List.of(Automation.BALANCE, Automation.SPLIT, Automation.MERGE);

  private static final int RECORD_BUFFER_BYTES = 64;
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final CodedOutputStream out;

  private Encoder(CodedOutputStream out) {
    this.out = out;
  }

  static byte[] toBytes(Consumer<Encoder> writing) {
    var bytes = new ByteArrayOutputStream(RECORD_BUFFER_BYTES);
    new Encoder(CodedOutputStream.newInstance(bytes, RECORD_BUFFER_BYTES)).all(writing);
    return bytes.toByteArray();
  }

  static void toStream(OutputStream stream, Consumer<Encoder> writing) {
    new Encoder(CodedOutputStream.newInstance(stream, STREAM_BUFFER_BYTES)).all(writing);
  }

  Encoder number(long value) {
    return write(() -> out.writeUInt64NoTag(value));
  }

  Encoder flag(boolean value) {
    return write(() -> out.writeBoolNoTag(value));
  }

  Encoder text(String value) {
    return write(() -> out.writeStringNoTag(value));
  }

  Encoder key(RowKey key) {
    return bytes(key.bytes());
  }

  Encoder bytes(byte[] value) {
    return write(() -> out.writeByteArrayNoTag(value));
  }

  /** One of {@code stored}, by its position there. */
  <T> Encoder choice(T value, List<T> stored) {
    return number(stored.indexOf(value));
  }

  <T> Encoder list(Collection<T> values, BiConsumer<Encoder, T> each) {
    number(values.size());
    values.forEach(value -> each.accept(this, value));
    return this;
  }

  Encoder shardId(ShardId id) {
    return number(id.value());
  }

  Encoder table(TableId id) {
    return number(id.value());
  }

  Encoder server(Incarnation server) {
    return number(server.value());
  }

  Encoder automation(Automation automation) {
    return choice(automation, AUTOMATIONS);
  }

  Encoder millis(Duration duration) {
    return number(duration.toMillis());
  }

  Encoder range(KeyRange range) {
    return key(range.start()).key(range.end());
  }

  Encoder family(Family family) {
    return number(family.id())
        .text(family.name())
        .number(family.maxVersions())
        .number(family.maxAgeMicros())
        .list(family.former(), Encoder::formerLimits);
  }

  private Encoder formerLimits(FormerLimits limits) {
    return number(limits.version())
        .number(limits.maxVersions())
        .number(limits.maxAgeMicros())
        .number(limits.endedMicros());
  }

  Encoder goal(Goal goal) {
    return switch (goal) {
      case Goal.Open() -> number(0);
      case Goal.Flush(long request) -> number(1).number(request);
      case Goal.Flushed(long request) -> number(2).number(request);
      case Goal.OpenOn(var server) -> number(3).server(server);
      case Goal.Closed() -> number(4);
      case Goal.Discarded() -> number(5);
      case Goal.Maintain(long request, boolean compact) ->
          number(compact ? 21 : 20).number(request);
      case Goal.Maintained(long request) -> number(22).number(request);
    };
  }

  Encoder time(TimeRecord time) {
    TimeSteps steps = time.steps();
    return number(time.runningMicros())
        .number(steps.count())
        .number(steps.shiftMicros())
        .list(steps.former(), (_, line) -> number(line.shiftMicros()).number(line.leftMicros()))
        .flag(time.inDoubt())
        .number(time.machines())
        .number(time.countedMicros());
  }

  Encoder span(Span span) {
    return number(span.first()).number(span.end()).number(span.bytes()).locator(span.locator());
  }

  Encoder locator(Locator locator) {
    return bytes(locator.toBytes());
  }

  Encoder place(Manifest.Place place) {
    number(place.file()).write(() -> out.writeBytesNoTag(place.locator()));
    return number(place.offset()).number(place.bytes()).number(place.tailEntry());
  }

  private void all(Consumer<Encoder> writing) {
    writing.accept(this);
    write(out::flush);
  }

  private Encoder write(Write write) {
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
