package io.refloat.hbase.action;

import io.refloat.environment.Callbacks;
import io.refloat.hbase.call.Call;
import io.refloat.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch's appends in waves, each once the last has been answered, so that a shard can
 * remember all the values that a retry may need. The batch's other rows do not wait for them.
 */
final class AppendWaves {
  /** Half of what a shard remembers for retries. One that needs a forgotten value would fail. */
  private static final long RETURNED_BYTES_OF_A_WAVE = 16 << 20;

  private final Call call;
  private final Queue<Runnable> waiting = new ArrayDeque<>(0);
  private final AtomicInteger unanswered = new AtomicInteger();

  /** Of those that appends have returned, or -1. */
  private final AtomicLong largestValues = new AtomicLong(-1);

  private long roomInWave = sizeOfAWave();

  AppendWaves(Call call) {
    this.call = call;
  }

  static boolean returnsValues(Row action) {
    if (action instanceof CheckAndMutate request) {
      return returnsValues(request.getAction());
    }
    if (action instanceof RowMutations several) {
      return several.getMutations().stream().anyMatch(AppendWaves::returnsValues);
    }
    return action instanceof Append append && append.isReturnResults();
  }

  /** Only a step of the call may call this. {@code whenAnswered} runs on any thread. */
  void send(
      Supplier<CompletableFuture<?>> append, BiConsumer<Object, @Nullable Throwable> whenAnswered) {
    waiting.add(
        () ->
            Callbacks.whenDone(
                append.get(),
                (answer, failure) -> {
                  noteAnswer(answer);
                  whenAnswered.accept(answer, failure);
                }));
    fillWave();
  }

  private void fillWave() {
    while (roomInWave > 0 && !waiting.isEmpty()) {
      roomInWave--;
      unanswered.incrementAndGet();
      waiting.remove().run();
    }
  }

  private void noteAnswer(@Nullable Object answer) {
    Object cells = answer instanceof CheckAndMutateResult checked ? checked.getResult() : answer;
    if (cells instanceof Result result && !result.isEmpty()) {
      long bytes = Arrays.stream(result.rawCells()).mapToLong(Cell::getValueLength).sum();
      largestValues.accumulateAndGet(bytes, Math::max);
    }
    if (unanswered.decrementAndGet() == 0) {
      call.takeStep(this::beginWave);
    }
  }

  /** A step before this one may have added to the last wave, whose end then comes here again. */
  private void beginWave() {
    if (unanswered.get() == 0) {
      roomInWave = sizeOfAWave();
      call.sendTogether(this::fillWave);
    }
  }

  /** Until one has been answered, each may return as much as any can. */
  private long sizeOfAWave() {
    long largest = largestValues.get();
    return RETURNED_BYTES_OF_A_WAVE
        / (largest < 0
            ? Limits.MAX_RETURNED_BYTES
            : Math.min(largest + 1, Limits.MAX_RETURNED_BYTES));
  }
}
