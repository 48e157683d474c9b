package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;

/** Where a block lies in its file. */
record Extent(long offset, int length) {
  static Extent read(ByteReader in) {
    return new Extent(in.readLong(), in.readInt());
  }

  void writeTo(ByteWriter out) {
    out.writeLong(offset);
    out.writeInt(length);
  }

  long end() {
    return offset + length;
  }
}
