package io.refloat.procedure.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One entry of a log: a batch of records, or of none as a heartbeat. It is stored as a CRC32C of
 * the rest, a version, and then the fields in order.
 *
 * @param index the number of entries before it in all logs
 * @param asksForRelief whether the writer would have a standby take over, if one is able to
 */
public record ProcedureLogEntry(
    long index, String writer, boolean asksForRelief, ByteBuffer batch) {
  /** The most bytes in a writer's name. */
  public static final int MAX_WRITER_BYTES = 255;

  private static final byte VERSION = 2;
  private static final int FIXED_BYTES = Integer.BYTES + 1 + Long.BYTES + 1 + 1;

  public byte[] encode() {
    byte[] name = writer.getBytes(UTF_8);
    var out = ByteBuffer.allocate(FIXED_BYTES + name.length + batch.remaining());
    out.putInt(0)
        .put(VERSION)
        .putLong(index)
        .put((byte) (asksForRelief ? 1 : 0))
        .put((byte) name.length)
        .put(name)
        .put(batch.duplicate());
    return out.putInt(0, checksum(out.array())).array();
  }

  static ProcedureLogEntry decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    if (bytes.length < FIXED_BYTES || in.getInt() != checksum(bytes)) {
      throw new IllegalArgumentException("its checksum is wrong");
    }
    byte version = in.get();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "it has version " + version + ", and we read only " + VERSION);
    }
    long index = in.getLong();
    boolean asksForRelief = in.get() != 0;
    var name = new byte[Byte.toUnsignedInt(in.get())];
    in.get(name);
    return new ProcedureLogEntry(index, new String(name, UTF_8), asksForRelief, in);
  }

  private static int checksum(byte[] entry) {
    var crc = new CRC32C();
    crc.update(entry, Integer.BYTES, entry.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
