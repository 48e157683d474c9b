package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Finds the lines without a timestamp whose column has a later such line. The input may be of any
 * size, so hashes of the columns are spread over temporary files, of which one is in memory at a
 * time.
 */
final class RepeatedColumns implements Closeable {
  private static final int HASH_BYTES = 16;
  private static final int INPUT_BYTES_PER_PART = 8 << 20;
  private static final int MOST_PARTS = 2_048;
  private static final int LINES_PER_SET = 1 << 16;

  private record Part(FileChannel file, DataOutputStream out) {}

  private final Closer files = Closer.create();
  private final Map<Integer, Part> parts = new HashMap<>();
  private final int partCount;
  private long lines;

  RepeatedColumns(long inputBytes) {
    partCount = Math.clamp(inputBytes / INPUT_BYTES_PER_PART + 1, 1, MOST_PARTS);
  }

  /** Takes the next line of the input. */
  void add(CellLines.Line line) {
    long number = lines++;
    if (line.timestamp().isPresent()) {
      return;
    }
    HashCode column =
        Hashing.sha256()
            .newHasher()
            .putInt(line.row().size())
            .putBytes(line.row().asReadOnlyByteBuffer())
            .putInt(line.qualifier().size())
            .putBytes(line.qualifier().asReadOnlyByteBuffer())
            .putString(line.family(), UTF_8)
            .hash();
    try {
      DataOutputStream out = part(Math.floorMod(column.asInt(), partCount)).out();
      out.write(column.asBytes(), 0, HASH_BYTES);
      out.writeLong(number);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Says of a line's number, counted from 0, whether a later line replaces it. */
  LongPredicate replaced() throws IOException {
    var sets = new HashMap<Long, BitSet>();
    for (Part part : parts.values()) {
      part.out().flush();
      var in =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(part.file().position(0))));
      var last = new HashMap<HashCode, Long>();
      for (long left = part.file().size(); left > 0; left -= HASH_BYTES + Long.BYTES) {
        Long earlier = last.put(HashCode.fromBytes(in.readNBytes(HASH_BYTES)), in.readLong());
        if (earlier != null) {
          sets.computeIfAbsent(earlier / LINES_PER_SET, _ -> new BitSet())
              .set(Math.floorMod(earlier, LINES_PER_SET));
        }
      }
    }
    var none = new BitSet();
    return line ->
        sets.getOrDefault(line / LINES_PER_SET, none).get(Math.floorMod(line, LINES_PER_SET));
  }

  private Part part(int index) throws IOException {
    Part part = parts.get(index);
    if (part == null) {
      var path = Files.createTempFile("refloat-import", ".columns");
      FileChannel file = files.register(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
      part =
          new Part(
              file, new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file))));
      parts.put(index, part);
    }
    return part;
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
