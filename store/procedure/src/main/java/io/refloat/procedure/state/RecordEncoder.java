package io.refloat.procedure.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Token;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the ledger's values into a buffer that grows. {@link RecordDecoder} is its mirror. */
final class RecordEncoder {
  private ByteBuffer buffer = ByteBuffer.allocate(1024);

  RecordEncoder int8(int value) {
    room(Byte.BYTES).put((byte) value);
    return this;
  }

  RecordEncoder int32(int value) {
    room(Integer.BYTES).putInt(value);
    return this;
  }

  RecordEncoder int64(long value) {
    room(Long.BYTES).putLong(value);
    return this;
  }

  RecordEncoder flag(boolean value) {
    return int8(value ? 1 : 0);
  }

  RecordEncoder bytes(byte[] value) {
    room(Integer.BYTES + value.length).putInt(value.length).put(value);
    return this;
  }

  RecordEncoder text(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  RecordEncoder optionalText(@Nullable String value) {
    return value == null ? flag(false) : flag(true).text(value);
  }

  RecordEncoder token(Token token) {
    return text(token.name()).int64(token.fingerprint());
  }

  RecordEncoder id(@Nullable ProcedureId id) {
    return int64(id == null ? 0 : id.value());
  }

  RecordEncoder locks(List<Lock> locks) {
    int32(locks.size());
    locks.forEach(lock -> resource(lock.resource()).flag(lock.exclusive()));
    return this;
  }

  int size() {
    return buffer.position();
  }

  /** Drops all that was written since the size was {@code size}. */
  void truncate(int size) {
    buffer.position(size);
  }

  /** Hands over what was written, and starts afresh. */
  byte[] take() {
    byte[] written = Arrays.copyOf(buffer.array(), size());
    buffer.clear();
    return written;
  }

  private RecordEncoder resource(Resource resource) {
    Resource parent = resource.parent();
    return (parent == null ? flag(false) : flag(true).resource(parent)).text(resource.name());
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), size() + bytes)).put(buffer.flip());
    }
    return buffer;
  }
}
