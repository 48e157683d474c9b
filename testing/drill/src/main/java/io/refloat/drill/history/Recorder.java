package io.refloat.drill.history;

import com.google.common.base.Suppliers;
import io.refloat.environment.Environment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Records calls from any thread, at 50 bytes each, and keeps the clock that times them. */
public final class Recorder {
  private static final int FIRST_BLOCK_BYTES = 8 * Block.CALL_BYTES;
  private static final int FULL_BLOCK_BYTES = 1024 * Block.CALL_BYTES;

  private final LongSupplier clock;
  private final AtomicLong latestReading = new AtomicLong();
  private final Sink sink;
  private final Supplier<CompletableFuture<History>> result = Suppliers.memoize(this::endOnce);
  private final List<Partition> partitions =
      IntStream.rangeClosed(0, History.SCANS).mapToObj(Partition::new).toList();

  /** Where blocks go. */
  interface Sink {
    void add(Block block);

    /** All that has been added. */
    History contents();

    default void close() {}
  }

  private Recorder(LongSupplier clock, Sink sink) {
    this.clock = clock;
    this.sink = sink;
  }

  /** Times calls by {@code clock}, in nanoseconds, which starts near zero and may step back. */
  public static Recorder inMemory(LongSupplier clock) {
    Queue<History.Piece> pieces = new ConcurrentLinkedQueue<>();
    return new Recorder(
        clock,
        new Sink() {
          @Override
          public void add(Block block) {
            pieces.add(new History.Piece(block.partition(), () -> block, 0, 0));
          }

          @Override
          public History contents() {
            return new History(List.copyOf(pieces));
          }
        });
  }

  /** Records into {@code file}, holding 13 MB of heap, or 115 MB while the disk stalls. */
  public static Recorder onDisk(LongSupplier clock, Environment environment, Path file) {
    return new Recorder(clock, new BlockFile(environment, file));
  }

  /**
   * The clock, kept from going back. No two readings are equal, so that what came first is known
   * even while a simulation's clock stands still.
   */
  public long now() {
    long elapsed = clock.getAsLong();
    return latestReading.updateAndGet(latest -> Math.max(latest + 1, elapsed));
  }

  public void add(Call call) {
    partitions.get(History.partitionOf(call)).add(call);
  }

  /** What has been recorded, before the recording ends. */
  public History soFar() {
    partitions.forEach(partition -> partition.flush(false));
    return sink.contents();
  }

  /** Ends the recording, if it has not ended yet. Calls that are added later are dropped. */
  public History finish() {
    try {
      return result.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** How many calls were recorded. Called once the recording has ended. */
  public List<Long> callsByPartition() {
    return partitions.stream().map(partition -> partition.calls).toList();
  }

  /** A failure is remembered too: a sink that has been closed would never answer again. */
  private CompletableFuture<History> endOnce() {
    return CompletableFuture.supplyAsync(this::end, Runnable::run);
  }

  private History end() {
    partitions.forEach(partition -> partition.flush(true));
    try {
      return sink.contents();
    } finally {
      sink.close();
    }
  }

  private final class Partition {
    private final ReentrantLock lock = new ReentrantLock();
    private final int number;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BLOCK_BYTES);
    private long calls;
    private boolean finished;

    Partition(int number) {
      this.number = number;
    }

    void add(Call call) {
      lock.lock();
      try {
        if (finished) {
          return;
        }
        calls++;
        Block.pack(call, buffer);
        if (!buffer.hasRemaining()) {
          sink.add(new Block(number, buffer.array()));
          buffer = ByteBuffer.allocate(Math.min(2 * buffer.capacity(), FULL_BLOCK_BYTES));
        }
      } finally {
        lock.unlock();
      }
    }

    void flush(boolean last) {
      lock.lock();
      try {
        sink.add(new Block(number, Arrays.copyOf(buffer.array(), buffer.position())));
        buffer.clear();
        finished |= last;
      } finally {
        lock.unlock();
      }
    }
  }
}
