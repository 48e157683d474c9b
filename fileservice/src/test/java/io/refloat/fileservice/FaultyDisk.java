package io.refloat.fileservice;

import io.refloat.fileservice.node.Disk;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A real disk that can be made to hang, fill up or fail its syncs. */
public final class FaultyDisk implements Disk {
  private final AtomicInteger syncs = new AtomicInteger();
  private final AtomicInteger hanging = new AtomicInteger();
  private final AtomicLong written = new AtomicLong();
  private volatile CountDownLatch awake = new CountDownLatch(0);
  private volatile long capacity = Long.MAX_VALUE;
  private volatile Path folder = Path.of("");
  private volatile boolean full;
  private volatile boolean failingSyncs;

  /** Every call waits from now until {@link #heal}. */
  public void hang() {
    awake = new CountDownLatch(1);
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

  public void heal() {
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
  public int read(FileChannel file, ByteBuffer into, long offset) throws IOException {
    awaitAwake();
    return Disk.super.read(file, into, offset);
  }

  @Override
  public int write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    awaitAwake();
    if (capacity != Long.MAX_VALUE
        && space(folder).freeBytes() < offset + bytes.remaining() - file.size()) {
      throw new IOException("No space left on device");
    }
    if (full) {
      Disk.super.write(file, bytes.limit(bytes.limit() / 2), offset);
      throw new IOException("No space left on device");
    }
    int count = Disk.super.write(file, bytes, offset);
    written.addAndGet(count);
    return count;
  }

  @Override
  public void sync(FileChannel file) throws IOException {
    awaitAwake();
    if (failingSyncs) {
      throw new IOException("Input/output error");
    }
    Disk.super.sync(file);
    syncs.incrementAndGet();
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

  private void awaitAwake() throws InterruptedIOException {
    if (awake.getCount() == 0) {
      return;
    }
    hanging.incrementAndGet();
    try {
      awake.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      hanging.decrementAndGet();
    }
  }
}
