package io.refloat.procedure.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a log: a batch of records, or of none as a heartbeat. It is stored as a CRC32C of
 * the rest, a version, and then the fields in order.
 *
 * @param index the number of entries before it in all logs
 * @param asksForRelief whether the writer would have a standby take over, if one is able to
 * @param committed what counted when it was sent; or null in a log without a twin, where an entry
 *     counts as soon as it can be read
 * @param isCarried whether it is an earlier generation's, and is only written again
 */
public record ProcedureLogEntry(
    long index,
    String writer,
    boolean asksForRelief,
    @Nullable CommitMark committed,
    boolean isCarried,
    ByteBuffer batch) {
  /** The most bytes in a writer's name. */
  public static final int MAX_WRITER_BYTES = 255;

  private static final byte WITHOUT_MARK = 2;
  private static final byte WITH_MARK = 3;
  private static final int FIXED_BYTES = Integer.BYTES + 1 + Long.BYTES + 1 + 1;
  private static final int MARK_BYTES = 2 * Long.BYTES + 1;

  public byte[] encode() {
    byte[] name = writer.getBytes(UTF_8);
    int markBytes = committed == null ? 0 : MARK_BYTES;
    var out = ByteBuffer.allocate(FIXED_BYTES + name.length + markBytes + batch.remaining());
    out.putInt(0)
        .put(committed == null ? WITHOUT_MARK : WITH_MARK)
        .putLong(index)
        .put((byte) (asksForRelief ? 1 : 0))
        .put((byte) name.length)
        .put(name);
    if (committed != null) {
      out.putLong(committed.entries())
          .putLong(committed.generation())
          .put((byte) (isCarried ? 1 : 0));
    }
    out.put(batch.duplicate());
    return out.putInt(0, checksum(out.array())).array();
  }

  static ProcedureLogEntry decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    if (bytes.length < FIXED_BYTES || in.getInt() != checksum(bytes)) {
      throw new LogGapException("its checksum is wrong");
    }
    byte version = in.get();
    if (version != WITHOUT_MARK && version != WITH_MARK) {
      throw new IllegalArgumentException(
          "it has version %d, and we read only %d and %d"
              .formatted(version, WITHOUT_MARK, WITH_MARK));
    }
    long index = in.getLong();
    boolean asksForRelief = in.get() != 0;
    var name = new byte[Byte.toUnsignedInt(in.get())];
    in.get(name);
    CommitMark committed = version == WITH_MARK ? new CommitMark(in.getLong(), in.getLong()) : null;
    boolean isCarried = version == WITH_MARK && in.get() != 0;
    return new ProcedureLogEntry(
        index, new String(name, UTF_8), asksForRelief, committed, isCarried, in);
  }

  private static int checksum(byte[] entry) {
    var crc = new CRC32C();
    crc.update(entry, Integer.BYTES, entry.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
