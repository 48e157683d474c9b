package io.refloat.client.bulk;

import io.refloat.environment.Environment;
import io.refloat.protocol.PackedCell;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sorts more cells than fit in memory. One thread fills a buffer while another sorts the one before
 * into a temporary file. Failures of the disk are {@link UncheckedIOException}s.
 */
public final class ExternalSorter implements AutoCloseable {
  private final Environment environment;
  private final Path folder;
  private final int bufferBytes;

  /** The oldest first. The list and {@link #spare} belong to the spill while that runs. */
  private final List<SpillFile> files = new ArrayList<>();

  private SortBuffer filling = new SortBuffer();
  private SortBuffer spare = new SortBuffer();
  private CompletableFuture<?> spill = CompletableFuture.allOf();

  /** It holds about three times {@code bufferBytes}, or a few of the largest cells. */
  public ExternalSorter(Environment environment, Path folder, long bufferBytes) {
    this.environment = environment;
    this.folder = folder;
    this.bufferBytes = (int) Math.min(bufferBytes, SortBuffer.MOST_BYTES);
  }

  /** Returns where the caller must write one {@link PackedCell} of that size. */
  public ByteBuffer reserve(int bytes) {
    if (filling.bytes() + bytes > bufferBytes) {
      beginSpill();
    }
    return filling.reserve(bytes);
  }

  /** Returns the files, which stay this sorter's to close. */
  List<SpillFile> finish() {
    beginSpill();
    Threads.join(spill);
    return files;
  }

  private void beginSpill() {
    Threads.join(spill);
    SortBuffer full = filling;
    if (full.bytes() > 0) {
      filling = spare;
      spare = full;
      spill =
          Threads.start(
              environment,
              "bulk-sort",
              () -> {
                SpillFile file = newFile();
                full.drainInOrder(file::add);
                file.finish();
                keepFilesFew();
              });
    }
  }

  private SpillFile newFile() {
    SpillFile file = SpillFile.in(folder);
    files.add(file);
    return file;
  }

  /**
   * So that a block of each fits in a quarter of a buffer. A file is rewritten only to double it.
   */
  private void keepFilesFew() {
    if (files.size() < 2 || readerBytes(files) <= bufferBytes / 4) {
      return;
    }
    int from = files.size() - 2;
    long bytes = bytesOf(files.subList(from, files.size()));
    while (from > 0 && files.get(from - 1).bytes() <= bytes) {
      bytes += files.get(--from).bytes();
    }
    if (files.get(from).bytes() > bytes * 2 / 3) {
      return;
    }
    List<SpillFile> inputs = List.copyOf(files.subList(from, files.size()));
    SpillFile output = newFile();
    var merged = new MergedSpills(inputs, new byte[0]);
    for (PackedCell cell = merged.next(); cell != null; cell = merged.next()) {
      output.add(cell);
    }
    output.finish();
    files.removeAll(inputs);
    inputs.forEach(SpillFile::close);
  }

  /** How many threads may read all the files at once, in the memory that the buffers had. */
  int readersThatFit() {
    return (int) Math.max(2L * bufferBytes / Math.max(readerBytes(files), 1), 1);
  }

  static long bytesOf(List<SpillFile> files) {
    return files.stream().mapToLong(SpillFile::bytes).sum();
  }

  private static long readerBytes(List<SpillFile> files) {
    return files.stream().mapToLong(SpillFile::readerBytes).sum();
  }

  @Override
  public void close() {
    spill.handle((done, failure) -> files).join().forEach(SpillFile::close);
  }
}
