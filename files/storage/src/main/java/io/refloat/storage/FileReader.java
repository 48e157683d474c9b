package io.refloat.storage;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Reads ranges of an immutable file. Safe to share between threads; holds nothing to release. */
public interface FileReader {
  /** The file's size in bytes. */
  long length();

  /** For {@link SharedStorage#openFile(StoragePath, Locator)}. Asks nobody. */
  Locator locator();

  /**
   * Finds out where the bytes lie now, for later reads and for {@link #locator}. Storage may move
   * them, and a read that has to find that out for itself is slower. Never blocks, and many calls
   * at once cost little more than one. If storage does not answer, nothing changes.
   */
  default CompletableFuture<Locator> relocate() {
    return CompletableFuture.completedFuture(locator());
  }

  /**
   * Exactly {@code length} verified bytes from {@code offset}, in an array-backed buffer that now
   * belongs to the caller. A range outside the file is an {@link IndexOutOfBoundsException}.
   */
  ByteBuffer read(long offset, int length);

  /**
   * A {@link #read} in two halves, so that one thread can have many under way. This half waits for
   * no data. The result is asked once at most, by any thread, and then blocks or throws as a read.
   */
  default Supplier<ByteBuffer> beginRead(long offset, int length) {
    return () -> read(offset, length);
  }

  /** The same, but the read is under way at once even in storage that needs a thread for that. */
  default Supplier<ByteBuffer> beginRead(long offset, int length, Executor threads) {
    CompletableFuture<Optional<ByteBuffer>> begun =
        CompletableFuture.supplyAsync(() -> Optional.of(read(offset, length)), threads)
            .exceptionally(_ -> Optional.empty());
    return () -> begun.join().orElseGet(() -> read(offset, length));
  }
}
