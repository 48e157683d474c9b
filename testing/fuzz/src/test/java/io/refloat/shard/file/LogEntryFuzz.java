package io.refloat.shard.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.environment.clock.TimeMark;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.CorruptDataException;
import java.util.List;

/** The input as an entry of a server's log, and as the block in one, with a right checksum. */
public final class LogEntryFuzz implements FuzzTarget {
  @Override
  public void decode(byte[] input) {
    var entry = new ByteWriter(input.length);
    entry.writeByte(0);
    entry.writeVarLong((long) Integer.BYTES + input.length);
    entry.writeInt(FuzzTarget.crc32c(input, 0, input.length));
    entry.write(input, 0, input.length);
    expand(input);
    expand(entry.toArray());
  }

  private static void expand(byte[] entry) {
    try {
      var _ = LogEntryCodec.editsOf(entry);
    } catch (CorruptDataException _) {
      // The shard does not open.
    }
  }

  @Override
  public List<byte[]> seeds() {
    byte[] entry = new LogEntryCodec().compress("edits".repeat(500).getBytes(UTF_8));
    return List.of(entry, new TimeMark(1, 2).before(entry));
  }
}
