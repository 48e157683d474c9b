package io.refloat.fileservice.catalog.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.jspecify.annotations.Nullable;

/**
 * One file of Ratis's log: a header, then entries, each between its length and its CRC-32C. We read
 * these ourselves because Ratis cannot tell a tail torn by a power cut from damage, and refuses to
 * start on either.
 *
 * @param lastIndex as the name gives it, or -1 for the file that is still open for appends
 */
record RaftLogFile(Path path, long firstIndex, long lastIndex) {
  static final Pattern NAME =
      Pattern.compile("log_(?:(\\d{1,18})-(\\d{1,18})|inprogress_(\\d{1,18}))");

  /** The tag of an entry's term, which is its first field and never 0. */
  private static final byte FIRST_BYTE_OF_ENTRY = 0x08;

  static Optional<RaftLogFile> at(Path path) {
    Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(3) == null
            ? new RaftLogFile(path, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
            : new RaftLogFile(path, Long.parseLong(name.group(3)), -1));
  }

  boolean isOpen() {
    return lastIndex < 0;
  }

  /**
   * The entries. The file is cut back to those that verify and that its name allows, and is durable
   * afterwards.
   *
   * @param onlyTornTails whether to fail, rather than cut, if whole entries follow the damage
   */
  List<LogEntryProto> recover(boolean onlyTornTails) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int header = SegmentedRaftLogFormat.getHeaderLength();
    boolean headed =
        bytes.length >= header && SegmentedRaftLogFormat.matchHeader(bytes, 0, header) == header;
    var entries = new ArrayList<LogEntryProto>();
    int end = header;
    // Ratis cuts off overruled entries and renames the file, but a power cut may undo the first.
    long named = isOpen() ? Long.MAX_VALUE : lastIndex - firstIndex + 1;
    for (ByteBuffer entry;
        headed && entries.size() < named && (entry = entryAt(bytes, end)) != null; ) {
      end = entry.limit() + Integer.BYTES;
      entries.add(LogEntryProto.parseFrom(entry));
      if (entries.getLast().getIndex() != firstIndex + entries.size() - 1) {
        throw new IOException(path + " is damaged: its entries are out of order");
      }
    }
    if (isOpen()
        ? onlyTornTails && holdsEntryFrom(bytes, end)
        : firstIndex + entries.size() - 1 != lastIndex) {
      throw new IOException(path + " is damaged at entry " + (firstIndex + entries.size()));
    }
    keep(ByteBuffer.wrap(bytes, 0, entries.isEmpty() ? 0 : end));
    return entries;
  }

  /**
   * A failed sync leaves pages that read well, and that no later sync stores unless they are
   * written again. Only the open file can have such: Ratis syncs a file before it sets about
   * closing it, and does nothing more after a failure.
   */
  private void keep(ByteBuffer verified) throws IOException {
    int length = verified.limit();
    if (length == 0) {
      Files.delete(path);
      return;
    }
    try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      while (isOpen() && verified.hasRemaining()) {
        file.write(verified);
      }
      file.truncate(length).force(true);
    }
  }

  private static boolean holdsEntryFrom(byte[] bytes, int offset) {
    return IntStream.range(offset, bytes.length).anyMatch(at -> entryAt(bytes, at) != null);
  }

  private static @Nullable ByteBuffer entryAt(byte[] bytes, int offset) {
    int length = 0;
    int start = offset;
    for (boolean more = true; more; start++) {
      if (start >= bytes.length || start - offset == 4) {
        return null;
      }
      length |= (bytes[start] & 0x7f) << (7 * (start - offset));
      more = bytes[start] < 0;
    }
    if (length == 0
        || length > bytes.length - start - Integer.BYTES
        || bytes[start] != FIRST_BYTE_OF_ENTRY) {
      return null;
    }
    var checksum = new CRC32C();
    checksum.update(bytes, offset, start + length - offset);
    boolean whole = ByteBuffer.wrap(bytes).getInt(start + length) == (int) checksum.getValue();
    return whole ? ByteBuffer.wrap(bytes, start, length) : null;
  }
}
