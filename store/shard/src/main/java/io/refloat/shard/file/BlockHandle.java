package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.CorruptDataException;

/** Where a block lies in its file. */
record BlockHandle(long offset, int length) {
  BlockHandle {
    if (offset < 0 || length < 0 || offset > Long.MAX_VALUE - length) {
      throw new CorruptDataException("a block lies outside the file");
    }
  }

  static BlockHandle read(ByteReader in) {
    return new BlockHandle(in.readLong(), in.readInt());
  }

  void writeTo(ByteWriter out) {
    out.writeLong(offset);
    out.writeInt(length);
  }

  long end() {
    return offset + length;
  }
}
