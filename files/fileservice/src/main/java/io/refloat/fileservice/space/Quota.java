package io.refloat.fileservice.space;

import io.refloat.environment.Environment;
import io.refloat.fileservice.folder.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The room that a folder really has. A file system reports free space to a user who has reached a
 * quota, and when it has no inode left. So once a write has found no room, the room is measured by
 * writing, until there is plenty. Thread-safe.
 */
final class Quota {
  private static final Logger log = LoggerFactory.getLogger(Quota.class);
  private static final long NONE = Long.MAX_VALUE;
  private static final int STEP_BYTES = 64 << 10;

  /** Measuring takes all the room for a moment, so it is done less often the longer it lasts. */
  private static final int BYTES_FOR_EACH_REST = 1 << 20;

  private final FileIo io;
  private final Path trial;
  private final long plentyBytes;
  private final LongSupplier reported;
  private final AtomicLong left = new AtomicLong(NONE);
  private long rests;

  Quota(FileIo io, Path folder, long plentyBytes, LongSupplier reported) {
    this.io = io;
    this.trial = folder.resolve("ballast.trial");
    this.plentyBytes = plentyBytes;
    this.reported = reported;
  }

  long freeBytes() {
    return Math.min(reported.getAsLong(), left.get());
  }

  /** A write has found no room. That is no news if the disk says that it is nearly full. */
  void reached() {
    if (reported.getAsLong() > plentyBytes / 8) {
      left.set(0);
    }
  }

  void freed(long bytes) {
    left.updateAndGet(now -> now == NONE ? now : now + bytes);
  }

  /** For one thread, which calls it a few times a second. */
  void measureIfDue(Environment environment) {
    long before = left.get();
    if (before != NONE && ++rests > before / BYTES_FOR_EACH_REST) {
      var noise = new byte[STEP_BYTES];
      environment.random().nextBytes(noise);
      long written = writeUntilRefused(noise);
      deleteTrial();
      left.set(written > plentyBytes ? NONE : written);
      rests = 0;
    }
  }

  /** A crash may leave it. */
  void deleteTrial() {
    try {
      Files.deleteIfExists(trial);
    } catch (IOException e) {
      log.debug("Cannot delete {}: {}", trial, e.toString());
    }
  }

  private long writeUntilRefused(byte[] noise) {
    long written = 0;
    try (FileChannel file = io.open(trial, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      while (written <= plentyBytes) {
        written += io.write(file, ByteBuffer.wrap(noise), written);
      }
    } catch (IOException e) {
      log.debug("There is room for {} bytes: {}", written, e.toString());
    }
    return written;
  }
}
