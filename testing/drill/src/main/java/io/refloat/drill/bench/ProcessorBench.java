package io.refloat.drill.bench;

import com.google.common.hash.Hashing;
import io.refloat.drill.WaitTimes;
import io.refloat.localcluster.Machine;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** A fixed loop, by which machines can be compared, and the cost of memory never used before. */
public record ProcessorBench(Duration each) {
  private static final int BLOCK_BYTES = 256 << 10;
  private static final long TOUCHED_MIB = 256;

  /** The hash is SipHash, which is plain arithmetic that no special instruction helps. */
  public record Figures(
      int cores,
      long memoryMib,
      long hashMbPerS,
      long allCoresHashMbPerS,
      long firstTouchMsPerGib) {}

  public Figures run() throws IOException, InterruptedException, ExecutionException {
    Machine machine = Machine.current();
    hash(each.dividedBy(4));
    return new Figures(
        machine.cores(),
        machine.memoryMib(),
        Workers.mega(Workers.perSecond(1, () -> hash(each))),
        Workers.mega(Workers.perSecond(machine.cores(), () -> hash(each))),
        firstTouch().multipliedBy(1024 / TOUCHED_MIB).toMillis());
  }

  private static long hash(Duration duration) throws IOException {
    var block = new byte[BLOCK_BYTES];
    // Each hash goes into the next block, so that the compiler cannot leave any out.
    Workers.Step step = () -> Hashing.sipHash24().hashBytes(block).writeBytesTo(block, 0, 8);
    return BLOCK_BYTES * Workers.repeat(duration, new WaitTimes(), step);
  }

  /** An arena fills what it allocates with zeros. */
  private static Duration firstTouch() {
    try (var arena = Arena.ofConfined()) {
      long start = System.nanoTime();
      arena.allocate(TOUCHED_MIB << 20);
      return Duration.ofNanos(System.nanoTime() - start);
    }
  }
}
