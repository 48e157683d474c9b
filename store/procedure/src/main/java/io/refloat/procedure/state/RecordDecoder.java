package io.refloat.procedure.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.procedure.Lock;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Token;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link RecordEncoder} wrote. */
final class RecordDecoder {
  private final ByteBuffer buffer;

  RecordDecoder(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  boolean hasMore() {
    return buffer.hasRemaining();
  }

  int int8() {
    return buffer.get();
  }

  int int32() {
    return buffer.getInt();
  }

  long int64() {
    return buffer.getLong();
  }

  boolean flag() {
    return int8() != 0;
  }

  /** The same as {@link #bytes}, without a copy. */
  ByteBuffer slice() {
    int length = int32();
    ByteBuffer slice = buffer.slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return slice;
  }

  byte[] bytes() {
    ByteBuffer slice = slice();
    var bytes = new byte[slice.remaining()];
    slice.get(bytes);
    return bytes;
  }

  String text() {
    ByteBuffer slice = slice();
    return new String(slice.array(), slice.arrayOffset(), slice.remaining(), UTF_8);
  }

  @Nullable String optionalText() {
    return flag() ? text() : null;
  }

  Token token() {
    return new Token(text(), int64());
  }

  ProcedureId id() {
    return new ProcedureId(int64());
  }

  @Nullable ProcedureId optionalId() {
    ProcedureId id = id();
    return id.value() == 0 ? null : id;
  }

  List<Lock> locks() {
    var locks = new ArrayList<Lock>();
    for (int left = int32(); left > 0; left--) {
      locks.add(new Lock(resource(), flag()));
    }
    return locks;
  }

  /** A flag for each ancestor comes first, and then the names from the outermost in. */
  private Resource resource() {
    int ancestors = 0;
    while (flag()) {
      ancestors++;
    }
    Resource resource = Resource.named(text());
    for (; ancestors > 0; ancestors--) {
      resource = resource.child(text());
    }
    return resource;
  }
}
