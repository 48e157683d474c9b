package io.refloat.fileservice;

import io.refloat.fileservice.node.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A real disk that can be made to hang, fill up or fail its syncs. */
public final class FaultyDisk implements Disk {
  private final AtomicInteger syncs = new AtomicInteger();
  private final AtomicInteger hanging = new AtomicInteger();
  private final AtomicLong written = new AtomicLong();
  private volatile CountDownLatch awake = new CountDownLatch(0);
  private volatile boolean full;
  private volatile boolean failingSyncs;

  /** Every call waits from now until {@link #heal}. */
  public void hang() {
    awake = new CountDownLatch(1);
  }

  public void fill() {
    full = true;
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
