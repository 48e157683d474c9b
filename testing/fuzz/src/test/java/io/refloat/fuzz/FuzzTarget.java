package io.refloat.fuzz;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** A decoder, as the fuzzer sees it. */
public interface FuzzTarget {
  /** Returns if the decoder gave a value or its declared error. Anything thrown is a finding. */
  void decode(byte[] input) throws Exception;

  /** Inputs that are valid in today's format, made by the real encoder. */
  List<byte[]> seeds() throws Exception;

  /** Cuts an input into records, each of which follows a byte that gives its length. */
  static List<byte[]> records(byte[] input) {
    var records = new ArrayList<byte[]>();
    for (int at = 0; at < input.length; at += 1 + records.getLast().length) {
      int end = Math.min(at + 1 + Byte.toUnsignedInt(input[at]), input.length);
      records.add(Arrays.copyOfRange(input, at + 1, end));
    }
    return records;
  }

  /** The inverse of {@link #records}. */
  static byte[] joined(List<byte[]> records) {
    var out = ByteBuffer.allocate(records.stream().mapToInt(record -> 1 + record.length).sum());
    records.forEach(record -> out.put((byte) record.length).put(record));
    return out.array();
  }

  static byte[] bytesOf(ByteBuffer buffer) {
    var bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    return bytes;
  }

  static int crc32c(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
