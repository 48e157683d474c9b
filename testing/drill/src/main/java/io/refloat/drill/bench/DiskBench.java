package io.refloat.drill.bench;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.refloat.drill.WaitTimes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The bare disk under a folder, which it leaves as it found it.
 *
 * @param each how long each measurement lasts, unless it has written its share of bytes before
 */
public record DiskBench(Path folder, Duration each) {
  private static final int ENTRY_BYTES = 200;
  private static final int MANY_WRITERS = 16;
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCKS_A_SYNC = 32;
  private static final long MOST_BYTES = 1L << 30;

  /**
   * A sync is of one small entry, appended to the writer's own file.
   *
   * @param readMbPerS past the page cache; null if the file system cannot do that
   */
  public record Figures(
      String fileSystem,
      long freeMb,
      double syncP50Ms,
      double syncP99Ms,
      long syncsPerS,
      long manyWritersSyncsPerS,
      long writeMbPerS,
      @Nullable Long readMbPerS) {}

  public Figures run() throws IOException, InterruptedException, ExecutionException {
    var store = Files.getFileStore(Files.createDirectories(folder));
    long free = store.getUsableSpace();
    var alone = new WaitTimes();
    double syncs = Workers.perSecond(1, () -> sync(alone));
    double syncsOfMany = Workers.perSecond(MANY_WRITERS, () -> sync(new WaitTimes()));
    Path file = Files.createTempFile(folder, "bench-", "");
    try {
      double written = Workers.perSecond(1, () -> write(file, Math.min(MOST_BYTES, free / 4)));
      return new Figures(
          store.type(),
          free / 1_000_000,
          alone.percentileMs(50),
          alone.percentileMs(99),
          Math.round(syncs),
          Math.round(syncsOfMany),
          Workers.mega(written),
          readMbPerS(file));
    } finally {
      Files.delete(file);
    }
  }

  private long sync(WaitTimes waits) throws IOException {
    try (var file = new Sink.BareFile(folder, new byte[ENTRY_BYTES], 1)) {
      return Workers.repeat(each, waits, file::appendBatch);
    }
  }

  private long write(Path file, long mostBytes) throws IOException {
    var noise = new byte[BLOCK_BYTES];
    new SplittableRandom().nextBytes(noise);
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES).put(noise);
    long start = System.nanoTime();
    try (var channel = FileChannel.open(file, WRITE)) {
      do {
        for (int i = 0; i < BLOCKS_A_SYNC; i++) {
          channel.write(block.clear());
        }
        channel.force(false);
      } while (channel.position() < mostBytes && System.nanoTime() - start < each.toNanos());
      return channel.position();
    }
  }

  private static @Nullable Long readMbPerS(Path file) {
    ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    long start = System.nanoTime();
    try (var channel = FileChannel.open(file, READ, pastThePageCache())) {
      while (channel.position() < channel.size()) {
        channel.read(block.clear());
      }
      return Workers.mega(channel.size() * 1e9 / (System.nanoTime() - start));
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      return null;
    }
  }

  /** By name, since a JDK need not have it. */
  private static OpenOption pastThePageCache() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
