package io.refloat.shard.memtable;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The nodes of a skip list, as ints in pages. One thread writes; others may read any node that they
 * reach by a link.
 *
 * <p>A node is its cell's chunk and position, the first bytes of its row (which spare most steps of
 * a search a cache miss), and then a link for each of its levels.
 */
final class SkipListNodes {
  /** The first node, which has no cell. As a link, it means the end. */
  static final int HEAD = 0;

  static final int LEVELS = 13;

  private static final VarHandle LINKS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int CHUNK = 0;
  private static final int POSITION = 1;
  private static final int PREFIX = 2;
  private static final int FIRST_LINK = 4;
  private static final int PAGE_BITS = 14;
  private static final int PAGE_INTS = 1 << PAGE_BITS;

  // The first page starts small and grows by being copied. A reader that is still in the old copy
  // misses only nodes that are newer than its read.
  private volatile int[][] pages = {new int[FIRST_LINK + LEVELS]};
  private int used = FIRST_LINK + LEVELS;

  /** Returns a node that nothing links to yet. */
  int add(int chunk, int position, long rowPrefix, int height) {
    int node = allocate(FIRST_LINK + height);
    int[] page = page(node);
    int at = place(node);
    page[at + CHUNK] = chunk;
    page[at + POSITION] = position;
    page[at + PREFIX] = (int) (rowPrefix >>> Integer.SIZE);
    page[at + PREFIX + 1] = (int) rowPrefix;
    return node;
  }

  private int allocate(int ints) {
    if (used + ints > pages.length * PAGE_INTS) {
      used = pages.length * PAGE_INTS;
      int[][] more = Arrays.copyOf(pages, pages.length + 1);
      more[pages.length] = new int[PAGE_INTS];
      pages = more;
    } else if (pages.length == 1 && used + ints > pages[0].length) {
      pages = new int[][] {Arrays.copyOf(pages[0], Math.min(PAGE_INTS, 2 * (used + ints)))};
    }
    used += ints;
    return used - ints;
  }

  int chunk(int node) {
    return page(node)[place(node) + CHUNK];
  }

  int position(int node) {
    return page(node)[place(node) + POSITION];
  }

  long rowPrefix(int node) {
    int[] page = page(node);
    int at = place(node) + PREFIX;
    return ((long) page[at] << Integer.SIZE) | Integer.toUnsignedLong(page[at + 1]);
  }

  int link(int node, int level) {
    return (int) LINKS.getAcquire(page(node), place(node) + FIRST_LINK + level);
  }

  /** Publishes {@code target}, and all that was written before, to readers that follow the link. */
  void setLink(int node, int level, int target) {
    LINKS.setRelease(page(node), place(node) + FIRST_LINK + level, target);
  }

  long heapBytes() {
    return Integer.BYTES * (pages[0].length + (pages.length - 1L) * PAGE_INTS);
  }

  private int[] page(int node) {
    return pages[node >>> PAGE_BITS];
  }

  private static int place(int node) {
    return node & (PAGE_INTS - 1);
  }
}
