package io.refloat.drill.simulated.files;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** What the disk still holds of a file that has been written since its last sync. */
final class UnsyncedFile implements AutoCloseable {
  private static final int PAGE_BYTES = 4 << 10;
  private static final byte[] BLANK = new byte[PAGE_BYTES];

  /** Unlike a channel, this is not closed when a thread that uses it is interrupted. */
  private final RandomAccessFile file;

  private final long durableSize;
  private final Map<Long, byte[]> durablePages = new TreeMap<>();

  UnsyncedFile(Path path) throws IOException {
    this.file = new RandomAccessFile(path.toFile(), "rw");
    this.durableSize = file.length();
  }

  void beforeWrite(long offset, int length) throws IOException {
    for (long at = offset - offset % PAGE_BYTES; at < offset + length; at += PAGE_BYTES) {
      if (!durablePages.containsKey(at)) {
        durablePages.put(at, at < durableSize ? pageAt(at) : BLANK);
      }
    }
  }

  /** Loses none, some or all of the unsynced pages, and perhaps some of the growth. */
  void undoSome(RandomGenerator random) throws IOException {
    long size = file.length();
    double lost = random.nextInt(3) / 2.0;
    for (Map.Entry<Long, byte[]> page : durablePages.entrySet()) {
      if (random.nextDouble() < lost) {
        file.seek(page.getKey());
        file.write(page.getValue());
      }
    }
    boolean shrinks = size > durableSize && random.nextBoolean();
    file.setLength(shrinks ? random.nextLong(durableSize, size) : size);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private byte[] pageAt(long offset) throws IOException {
    var page = new byte[PAGE_BYTES];
    file.seek(offset);
    file.readFully(page, 0, Math.clamp(file.length() - offset, 0, PAGE_BYTES));
    return page;
  }
}
