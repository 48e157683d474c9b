package io.refloat.storage;

import java.util.List;
import java.util.Set;

/** Which of storage's nodes hold what. Copies move, so each answer is of one moment. */
public interface CopyMap {
  /** How many copies everything has, and so the fewest nodes that can take anything with them. */
  int COPIES = 3;

  /**
   * A log's entries from {@code first} up to {@code end}, or a whole file, and who has them.
   *
   * @param nodes none if they are trimmed or missing, or if all that have them are dead
   */
  record HeldRange(long first, long end, Set<String> nodes) {
    /** The end of a range that may still grow. */
    public static final long OPEN = Long.MAX_VALUE;

    /** All of a name that is free. */
    public static final HeldRange MISSING = new HeldRange(0, OPEN, Set.of());

    public boolean isOpen() {
      return end == OPEN;
    }
  }

  /**
   * The parts of a file or log that have any data. A log's newest part may be left out for its
   * first second. A name that is free has only {@link HeldRange#MISSING}.
   */
  List<HeldRange> rangesOf(StoragePath path);

  /** Counting every node that may hold copies, dead or alive. */
  boolean hasMoreNodesThanCopies();

  /** How many nodes answer promptly and have room, so that new copies would go there. */
  int fitNodeCount();
}
