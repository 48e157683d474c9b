package io.refloat.shard;

import io.refloat.environment.Environment;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.FileSample;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Samples the rows of a shard's files, many files at once: a busy shard has dozens, and then its
 * reads are slowest too.
 *
 * @param meters gives one for the reads of each file
 */
record ShardSampler(Environment environment, Supplier<MemoryMeter> meters) {
  /**
   * Among all files together, by their sizes. Each file has at least one, and each costs a read.
   */
  private static final int SAMPLES_PER_PART = 16;

  /** Their keys are kept until the end, and so many of the longest take 4 MB. */
  private static final int MOST_SAMPLES = 1_024;

  /** Its multiples spread evenly over the range from 0 to 1, however many are taken. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Closely enough to cut them into so many parts. */
  List<FileSample> sample(List<SortedFile> files, int parts) {
    List<FileSample.Extent> extents = inParallel(files, FileSample.Extent::of);
    long bytes = extents.stream().mapToLong(FileSample.Extent::bytes).sum();
    int samples = Math.min(SAMPLES_PER_PART * parts, MOST_SAMPLES);
    return inParallel(
        IntStream.range(0, extents.size()).boxed().toList(),
        (i, scope) -> sample(extents.get(i), i, bytes, samples, scope));
  }

  /**
   * Samples one file of a shard that has {@code allBytes}. Each is sampled at other places, by its
   * {@code index}, since many files over the same keys would otherwise all give the same few rows.
   */
  private static FileSample sample(
      FileSample.Extent file, int index, long allBytes, int allSamples, ReadScope scope) {
    long bytes = file.bytes();
    int steps = bytes <= 0 ? 0 : (int) Math.ceilDiv(bytes * allSamples, Math.max(allBytes, bytes));
    return FileSample.of(file, steps, (0.5 + index * GOLDEN_RATIO) % 1, scope);
  }

  private <T, R> List<R> inParallel(List<T> items, BiFunction<T, ReadScope, R> read) {
    Function<T, R> one =
        item -> {
          try (MemoryMeter meter = meters.get()) {
            meter.checkDeadline();
            return read.apply(item, ReadScope.waiting(meter));
          }
        };
    return Prefetcher.of(environment, items, one).all();
  }
}
