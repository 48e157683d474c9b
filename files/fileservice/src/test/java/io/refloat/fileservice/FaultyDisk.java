package io.refloat.fileservice;

import io.refloat.fileservice.node.Disk;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real disk that can be made to hang, fill up or fail its syncs. */
public final class FaultyDisk implements Disk {
  private final AtomicInteger syncs = new AtomicInteger();
  private final AtomicInteger hanging = new AtomicInteger();
  private final AtomicLong written = new AtomicLong();

  /** The node's own probe suffers like any call, but is left out of the counts. */
  private volatile @Nullable FileChannel probe;

  private volatile CountDownLatch awake = new CountDownLatch(0);
  private volatile long capacity = Long.MAX_VALUE;
  private volatile Path folder = Path.of("");
  private volatile int sparedReadBytes = -1;
  private volatile boolean full;
  private volatile boolean failingSyncs;
  private volatile boolean failingReads;

  /** Every call waits from now until {@link #heal}. */
  public void hang() {
    awake = new CountDownLatch(1);
  }

  /** The same, but reads of up to {@code bytes} go on. */
  public void hangSparingReadsOf(int bytes) {
    sparedReadBytes = bytes;
    hang();
  }

  public void fill() {
    full = true;
  }

  /** Somebody else takes all of the disk but {@code bytes}. It stays so through {@link #heal}. */
  public void leaveFree(long bytes) {
    capacity = sizeOf(folder.toFile()) + bytes;
  }

  public void failSyncs() {
    failingSyncs = true;
  }

  /**
   * As with bad sectors: no copy can be read, but the probe passes. It stays so through {@link
   * #heal}.
   */
  public void failReads(boolean failing) {
    failingReads = failing;
  }

  public void heal() {
    sparedReadBytes = -1;
    full = false;
    failingSyncs = false;
    awake.countDown();
  }

  public int syncs() {
    return syncs.get();
  }

  public long bytesWritten() {
    return written.get();
  }

  /** How many calls are waiting for {@link #heal}. */
  public int hanging() {
    return hanging.get();
  }

  @Override
  public FileChannel open(Path path, OpenOption... options) throws IOException {
    FileChannel file = Disk.super.open(path, options);
    if (path.endsWith("probe")) {
      probe = file;
    }
    return file;
  }

  @Override
  public int read(FileChannel file, ByteBuffer into, long offset) throws IOException {
    if (into.remaining() > sparedReadBytes) {
      awaitAwake(file);
    }
    if (failingReads && !file.equals(probe)) {
      throw new IOException("Input/output error");
    }
    return Disk.super.read(file, into, offset);
  }

  @Override
  public int write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    awaitAwake(file);
    if (capacity != Long.MAX_VALUE
        && space(folder).freeBytes() < offset + bytes.remaining() - file.size()) {
      throw new IOException("No space left on device");
    }
    if (full) {
      Disk.super.write(file, bytes.limit(bytes.limit() / 2), offset);
      throw new IOException("No space left on device");
    }
    int count = Disk.super.write(file, bytes, offset);
    written.addAndGet((long) count * weightOf(file));
    return count;
  }

  @Override
  public void sync(FileChannel file) throws IOException {
    awaitAwake(file);
    if (failingSyncs) {
      throw new IOException("Input/output error");
    }
    Disk.super.sync(file);
    syncs.addAndGet(weightOf(file));
  }

  @Override
  public Space space(Path of) {
    folder = of;
    return capacity == Long.MAX_VALUE
        ? Disk.super.space(of)
        : new Space(Math.max(capacity - sizeOf(of.toFile()), 0), 1 << 30);
  }

  private static long sizeOf(File file) {
    File[] within = file.listFiles();
    return within == null ? file.length() : Stream.of(within).mapToLong(FaultyDisk::sizeOf).sum();
  }

  private int weightOf(FileChannel file) {
    return file.equals(probe) ? 0 : 1;
  }

  private void awaitAwake(FileChannel file) throws InterruptedIOException {
    if (awake.getCount() == 0) {
      return;
    }
    int weight = weightOf(file);
    hanging.addAndGet(weight);
    try {
      awake.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      hanging.addAndGet(-weight);
    }
  }
}
