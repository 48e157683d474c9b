package io.refloat.procedure.log;

import io.refloat.storage.Side;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** What a stored snapshot begins with: where its ledger stands, and the side that it was put on. */
record SnapshotHeader(ProcedureLogPosition position, Side side) {
  private static final int WITHOUT_SIDE = 2;
  private static final int WITH_SIDE = 3;

  void writeTo(OutputStream blocks) throws IOException {
    var out = new DataOutputStream(blocks);
    out.writeInt(side == Side.ANY ? WITHOUT_SIDE : WITH_SIDE);
    out.writeLong(position.generation());
    out.writeLong(position.entry());
    out.writeLong(position.index());
    out.writeUTF(position.writer());
    if (side != Side.ANY) {
      out.writeBoolean(side == Side.SECOND);
    }
  }

  /** Fails unless it is that of the snapshot of so many entries. */
  static SnapshotHeader read(InputStream blocks, long index) throws IOException {
    var in = new DataInputStream(blocks);
    int version = in.readInt();
    if (version != WITHOUT_SIDE && version != WITH_SIDE) {
      throw new IOException(
          "it has version %d, and we read only %d and %d"
              .formatted(version, WITHOUT_SIDE, WITH_SIDE));
    }
    var position =
        new ProcedureLogPosition(in.readLong(), in.readLong(), in.readLong(), in.readUTF());
    if (position.index() != index) {
      throw new IOException("it is the snapshot of index " + position.index());
    }
    if (version == WITHOUT_SIDE) {
      return new SnapshotHeader(position, Side.ANY);
    }
    return new SnapshotHeader(position, in.readBoolean() ? Side.SECOND : Side.FIRST);
  }
}
