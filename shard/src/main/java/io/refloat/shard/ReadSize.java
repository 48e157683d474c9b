package io.refloat.shard;

import io.refloat.shard.cells.SmallRead;

/** How much memory a read may take. */
public enum ReadSize {
  /** One that needs more ends with {@link SmallRead.TooLargeException}. */
  SMALL,
  ANY
}
