package io.refloat.shard.file;

/**
 * The sizes by which a sorted file is written. A reader needs none of them.
 *
 * <p>Nearly all of a full server's rows lie in large files, so their filters and indexes decide
 * whether the cache is enough. They get thinner filters, and sections that are cheaper to miss.
 *
 * @param blockBytes of a block of cells, before compression
 * @param compacted it is made of other files, and so will last
 * @param division blocks of cells are so many times smaller, and a section has as many times more
 */
public record FileLayout(int blockBytes, boolean large, boolean compacted, int division) {
  private static final int DIVISION_IN_A_RUN = 4;
  private static final int LARGE_FILE_BLOCKS = 1 << 10;
  private static final int MOST_BITS_PER_ROW = 10;
  private static final int FEWEST_BITS_PER_ROW = 4;

  /** Between those two, a large file's filter takes this part of what it filters. */
  private static final int BYTES_PER_FILTER_BYTE = 256;

  public FileLayout(int blockBytes, boolean large) {
    this(blockBytes, large, large, 1);
  }

  /** A shard has some ten runs, and an heir's first scan fetches a block of every one. */
  public FileLayout forARun() {
    return new FileLayout(blockBytes, large, compacted, DIVISION_IN_A_RUN);
  }

  int cellBlockBytes() {
    return Math.ceilDiv(blockBytes, division);
  }

  /** For a file that is made of so many stored bytes. */
  public static FileLayout of(int blockBytes, long inputBytes) {
    return new FileLayout(
        blockBytes, inputBytes >= (long) LARGE_FILE_BLOCKS * blockBytes, inputBytes > 0, 1);
  }

  /** For what comes from memory. */
  public static FileLayout small(int blockBytes) {
    return new FileLayout(blockBytes, false);
  }

  /** A longer value is stored outside its block, in chunks of this size. */
  int chunkBytes() {
    return Math.min(4 * blockBytes, BlockReader.ORDINARY_BYTES);
  }

  int blocksPerSection() {
    return (large ? 64 : 128) * division;
  }

  int filterBitsPerRow(long sectionBytes, int rows) {
    long affordable = sectionBytes * Byte.SIZE / BYTES_PER_FILTER_BYTE / rows;
    return large
        ? Math.clamp(affordable, FEWEST_BITS_PER_ROW, MOST_BITS_PER_ROW)
        : MOST_BITS_PER_ROW;
  }
}
