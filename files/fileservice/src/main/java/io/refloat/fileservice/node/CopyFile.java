package io.refloat.fileservice.node;

import io.refloat.environment.Deadline;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The open file of one copy. Only verified frames come out. */
final class CopyFile implements Closeable {
  /** The JDK keeps, for each thread, a native buffer as large as its largest transfer. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private static final int SEEK_WINDOW_BYTES = 32 << 10;
  private static final int SECTOR_BYTES = 512;

  /** A bad sector takes its whole page of the cache with it. */
  private static final int PAGE_BYTES = 4 << 10;

  private final Disk disk;
  private final SegmentId segment;
  private final FileChannel channel;
  private final Sharing sharing;
  private final SortedSet<Long> unreadable = new TreeSet<>();
  private boolean passesErrors;

  /** Runs a search of a stretch of the copy, or gives what the same search has found before. */
  interface Sharing {
    Found find(long offset, long end, DiskThreads.Work<Found> search) throws IOException;
  }

  /** Where a search found a valid frame, or -1, and the pages that it had to do without. */
  record Found(long offset, Set<Long> unreadable) {}

  CopyFile(Disk disk, SegmentId segment, FileChannel channel) {
    this(disk, segment, channel, (_, _, search) -> search.run());
  }

  private CopyFile(Disk disk, SegmentId segment, FileChannel channel, Sharing sharing) {
    this.disk = disk;
    this.segment = segment;
    this.channel = channel;
    this.sharing = sharing;
  }

  /** The same open file, to be used and closed in the place of this. */
  CopyFile sharing(Sharing searches) {
    return new CopyFile(disk, segment, channel, searches);
  }

  /**
   * From now on a page that the disk refuses to read is passed over as damage is. So what is not
   * found proves nothing, unless {@link #unreadablePages} is empty.
   */
  CopyFile passingErrors() {
    passesErrors = true;
    return this;
  }

  /** The offsets of those that have been passed over. */
  SortedSet<Long> unreadablePages() {
    return Collections.unmodifiableSortedSet(unreadable);
  }

  long size() throws IOException {
    return channel.size();
  }

  void write(long offset, Frames frames) throws IOException {
    put(offset, frames.bytes());
  }

  void writeZeros(long offset, int length) throws IOException {
    put(offset, ByteBuffer.allocate(length));
  }

  void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  /** The size, less any zeros at the end that may be {@link Preallocation}. */
  long unpaddedSize() throws IOException {
    long size = size();
    long from = Math.max(size - Preallocation.STEP_BYTES - Preallocation.SMALL_BYTES, 0);
    ByteBuffer tail = bytesAt(from, (int) (size - from));
    int end = tail.limit();
    while (end > 0 && tail.get(end - 1) == 0) {
      end--;
    }
    return from + end;
  }

  void sync() throws IOException {
    disk.sync(channel);
  }

  /**
   * The valid frames from {@code offset} that end by {@code limit} and fit {@code maxBytes}, or the
   * first alone if it is larger. None, if the first is damaged or cut short.
   */
  Frames read(long offset, long limit, int maxBytes, long firstNumber) throws IOException {
    long available = Math.max(Math.min(limit, size()) - offset, 0);
    ByteBuffer bytes =
        readableAt(offset, (int) Math.min(available, Math.max(maxBytes, Frames.HEADER_BYTES)));
    int firstSize = Frames.sizeAt(bytes, 0);
    if (firstSize > bytes.limit() && firstSize <= available) {
      bytes = readableAt(offset, firstSize);
    }
    return Frames.validPrefix(segment, firstNumber, bytes);
  }

  /**
   * Where the frame numbered {@code wanted} begins; or an earlier one, if it cannot be found
   * between {@code offset} and {@code limit}, or by the deadline. Unless a header is damaged only
   * headers are read, and none is verified.
   */
  long seek(long offset, long limit, long wanted, Deadline deadline) throws IOException {
    long found = followHeaders(offset, limit, wanted, deadline);
    while (numberAt(found) != wanted) {
      if (deadline.hasPassed() && beginsFrame(found, limit)) {
        break;
      }
      long next = nextValid(found + 1, limit);
      if (next < 0 || numberAt(next) > wanted) {
        break;
      }
      found = followHeaders(next, limit, wanted, deadline);
    }
    return found;
  }

  /** All the frames up to {@code limit} that verify, by where each unbroken piece begins. */
  SortedMap<Long, FrameRange> remains(long limit) throws IOException {
    var pieces = new TreeMap<Long, FrameRange>();
    for (long at = nextValid(0, limit); at >= 0; ) {
      FrameRange piece = scan(at, limit, _ -> {});
      pieces.put(at, piece);
      at = nextValid(at + piece.length(), limit);
    }
    return pieces;
  }

  /**
   * Where the first valid frame from {@code offset} on begins, or -1. No payload can pose as a
   * frame, since its writer does not know the segment's id. But an array of small numbers looks
   * like a header at every step, and to read all that each claims would take hours.
   */
  private long nextValid(long offset, long limit) throws IOException {
    long end = Math.min(limit, size());
    long afterFirst = offset + Frames.sizeAt(bytesAt(offset, Frames.HEADER_BYTES), 0);
    if (afterFirst > offset
        && !beginsFrame(offset, end)
        && numberAt(afterFirst) == numberAt(offset) + 1
        && beginsFrame(afterFirst, end)) {
      return afterFirst; // only a payload is damaged, as is usual
    }
    Found shared =
        sharing.find(offset, end, () -> new Found(search(offset, end), Set.copyOf(unreadable)));
    // Each caller judges for itself whether the disk still fails.
    long found = unreadable.containsAll(shared.unreadable) ? shared.offset : search(offset, end);
    // What an earlier search found may have rotted since.
    return found < 0 || beginsFrame(found, end) ? found : nextValid(found + 1, end);
  }

  private long search(long offset, long end) throws IOException {
    var checksums = new PrefixChecksums(this::bytesAt, offset);
    int seed = Frames.checksumOf(segment);
    for (long from = offset; from < end; from += SEEK_WINDOW_BYTES) {
      ByteBuffer window = bytesAt(from, SEEK_WINDOW_BYTES + Frames.HEADER_BYTES - 1);
      for (int at = 0; at < SEEK_WINDOW_BYTES && from + at < end; at++) {
        long after = from + at + Frames.sizeAt(window, at);
        if (!Frames.mayBeginAt(window, at) || after > end) {
          continue;
        }
        int checked = Frames.sizeAt(window, at) - Frames.CHECKSUM_BYTES;
        if (checksums.of(seed, after - checked, checked) == window.getInt(at)
            && beginsFrame(from + at, end)) {
          return from + at;
        }
      }
    }
    return -1;
  }

  private boolean beginsFrame(long offset, long end) throws IOException {
    return !read(offset, end, 0, Frames.ANY_NUMBER).range().isEmpty();
  }

  private long numberAt(long offset) throws IOException {
    ByteBuffer header = bytesAt(offset, Frames.HEADER_BYTES);
    return Frames.sizeAt(header, 0) == 0 ? -1 : Frames.numberAt(header, 0);
  }

  private long followHeaders(long offset, long limit, long wanted, Deadline deadline)
      throws IOException {
    long end = Math.min(limit, size());
    long found = offset;
    long expected = Frames.ANY_NUMBER;
    ByteBuffer window = ByteBuffer.allocate(SEEK_WINDOW_BYTES).limit(0);
    long windowAt = offset;
    int size = 0;
    for (long at = offset; at < end; at += size) {
      if (at + Frames.HEADER_BYTES > windowAt + window.limit()) {
        if (deadline.hasPassed()) {
          break;
        }
        // After a large frame the next is probably large too, and its payload is not wanted.
        fill(
            window
                .clear()
                .limit(size > SEEK_WINDOW_BYTES / 8 ? Frames.HEADER_BYTES : SEEK_WINDOW_BYTES),
            at,
            false);
        windowAt = at;
      }
      size = Frames.sizeAt(window, (int) (at - windowAt));
      long number = size == 0 ? -1 : Frames.numberAt(window, (int) (at - windowAt));
      if (number < 0 || number > wanted || (expected != Frames.ANY_NUMBER && number != expected)) {
        break;
      }
      found = at;
      expected = number + 1;
    }
    return found;
  }

  /**
   * The prefix that verifies, up to {@code limit}. Tells {@code pace} of the bytes that it reads.
   */
  FrameRange scan(long limit, IntConsumer pace) throws IOException {
    return scan(0, limit, frames -> pace.accept((int) frames.range().length()));
  }

  /** The frames from {@code offset} that verify, which {@code reader} is shown some at a time. */
  FrameRange scan(long offset, long limit, Consumer<Frames> reader) throws IOException {
    FrameRange valid = FrameRange.EMPTY;
    while (true) {
      Frames more = read(offset + valid.length(), limit, TRANSFER_BYTES, valid.nextNumber());
      if (more.range().isEmpty()) {
        return valid;
      }
      reader.accept(more);
      valid = valid.plus(more.range());
    }
  }

  /**
   * Writes the valid frames that follow {@code done} over themselves, up to about {@code maxBytes},
   * so that the next sync has to store them. Returns them; none at the end.
   */
  FrameRange rewriteAfter(FrameRange done, int maxBytes) throws IOException {
    Frames more = read(done.length(), Long.MAX_VALUE, maxBytes, done.nextNumber());
    write(done.length(), more);
    return more.range();
  }

  /**
   * Whether the bad frame at {@code offset} is more than a power cut can explain: a good frame
   * follows it, and it has no blank sector, such as one that was stored out of order would leave.
   */
  boolean isDamagedAt(long offset) throws IOException {
    int size = Frames.sizeAt(bytesAt(offset, Frames.HEADER_BYTES), 0);
    return size > 0
        && !read(offset + size, Long.MAX_VALUE, 0, Frames.ANY_NUMBER).range().isEmpty()
        && !hasBlankSector(offset, bytesAt(offset, size));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void put(long offset, ByteBuffer bytes) throws IOException {
    for (int at = 0; at < bytes.limit(); ) {
      at += disk.write(channel, transferAt(bytes, at), offset + at);
    }
  }

  private ByteBuffer bytesAt(long offset, int length) throws IOException {
    return fill(ByteBuffer.allocate(length), offset, false);
  }

  /** Ends before the first page that cannot be read, where others have zeros for it. */
  private ByteBuffer readableAt(long offset, int length) throws IOException {
    return fill(ByteBuffer.allocate(length), offset, true);
  }

  /** Reads up to the buffer's limit, and lowers that if the file ends first. */
  private ByteBuffer fill(ByteBuffer bytes, long offset, boolean stopsAtError) throws IOException {
    int at = 0;
    for (boolean byPages = !unreadable.isEmpty(); at < bytes.limit(); ) {
      long page = offset + at - (offset + at) % PAGE_BYTES;
      int inPage = (int) Math.min(page + PAGE_BYTES - offset, bytes.limit()) - at;
      if (unreadable.contains(page)) {
        if (stopsAtError) {
          break;
        }
        bytes.put(at, new byte[inPage]);
        at += inPage;
        continue;
      }
      try {
        int read =
            disk.read(
                channel, byPages ? bytes.slice(at, inPage) : transferAt(bytes, at), offset + at);
        if (read < 0) {
          break;
        }
        at += read;
      } catch (IOException e) {
        // The JDK has a class for a close and for an interrupt, and none for EIO.
        if (!passesErrors || e.getClass() != IOException.class) {
          throw e;
        }
        if (byPages && offset + at >= size()) {
          break;
        }
        if (byPages) {
          unreadable.add(page);
        }
        byPages = true;
      }
    }
    return bytes.limit(at);
  }

  /** Whether {@code bytes}, which lie at {@code offset}, have only zeros in any one sector. */
  private static boolean hasBlankSector(long offset, ByteBuffer bytes) {
    boolean blank = true;
    for (int at = 0; at < bytes.limit(); at++) {
      blank &= bytes.get(at) == 0;
      if ((offset + at + 1) % SECTOR_BYTES == 0 || at + 1 == bytes.limit()) {
        if (blank) {
          return true;
        }
        blank = true;
      }
    }
    return false;
  }

  private static ByteBuffer transferAt(ByteBuffer bytes, int at) {
    return bytes.slice(at, Math.min(TRANSFER_BYTES, bytes.limit() - at));
  }
}
