package io.refloat.shard.cells;

import java.util.function.Consumer;

/** Fetches the large values of one file, which lie in chunks outside the blocks of their cells. */
public interface ChunkedValues {
  /**
   * Gives {@code chunks} a value of so many bytes, a piece at a time.
   *
   * @param places what the cell holds in place of its value
   */
  void read(ByteReader places, int bytes, Consumer<ByteReader> chunks);
}
