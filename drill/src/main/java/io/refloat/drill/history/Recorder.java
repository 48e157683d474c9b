package io.refloat.drill.history;

import com.google.common.base.Suppliers;
import io.refloat.environment.Environment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Records calls from any thread, at 50 bytes each, and keeps the clock that times them. */
public final class Recorder {
  private static final int FIRST_BLOCK_BYTES = 8 * Block.CALL_BYTES;
  private static final int FULL_BLOCK_BYTES = 1024 * Block.CALL_BYTES;

  private final Environment environment;
  private final long originNanos;
  private final AtomicLong latestReading = new AtomicLong();
  private final Consumer<Block> sink;
  private final Supplier<History> result;
  private final List<Partition> partitions =
      IntStream.rangeClosed(0, History.SCANS).mapToObj(Partition::new).toList();

  private Recorder(Environment environment, Consumer<Block> sink, Supplier<History> result) {
    this.environment = environment;
    this.originNanos = environment.nanos();
    this.sink = sink;
    this.result =
        Suppliers.memoize(
            () -> {
              partitions.forEach(Partition::finish);
              return result.get();
            });
  }

  public static Recorder inMemory(Environment environment) {
    Queue<History.Piece> pieces = new ConcurrentLinkedQueue<>();
    return new Recorder(
        environment,
        block -> pieces.add(new History.Piece(block.partition(), () -> block, 0, 0)),
        () -> new History(List.copyOf(pieces)));
  }

  /** Records into {@code file}, holding 13 MB of heap, or 115 MB while the disk stalls. */
  public static Recorder onDisk(Environment environment, Path file) {
    var blocks = new BlockFile(environment, file);
    return new Recorder(environment, blocks::add, blocks::finish);
  }

  /**
   * Nanoseconds since recording began. No two readings are equal, so that what came first is known
   * even while a simulation's clock stands still.
   */
  public long now() {
    long elapsed = environment.nanos() - originNanos;
    return latestReading.updateAndGet(latest -> Math.max(latest + 1, elapsed));
  }

  public void add(Call call) {
    partitions.get(History.partitionOf(call)).add(call);
  }

  /** Ends the recording, if it has not ended yet. Calls that are added later are dropped. */
  public History finish() {
    return result.get();
  }

  private final class Partition {
    private final ReentrantLock lock = new ReentrantLock();
    private final int number;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BLOCK_BYTES);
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
        Block.pack(call, buffer);
        if (!buffer.hasRemaining()) {
          sink.accept(new Block(number, buffer.array()));
          buffer = ByteBuffer.allocate(Math.min(2 * buffer.capacity(), FULL_BLOCK_BYTES));
        }
      } finally {
        lock.unlock();
      }
    }

    void finish() {
      lock.lock();
      try {
        sink.accept(new Block(number, Arrays.copyOf(buffer.array(), buffer.position())));
        finished = true;
      } finally {
        lock.unlock();
      }
    }
  }
}
