package io.refloat.shard.memtable;

import io.refloat.shard.cells.StoredCell;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of the addresses of cells. One thread adds, and readers never wait for it.
 *
 * <p>A leaf is just its {@link NodeKeys}. Keys never change: a node that gains one is copied, and
 * the copy takes its place in the parent. So a reader in an old node misses only cells that are
 * newer than its read.
 */
final class CellTree {
  /** In place of an address. */
  static final long NONE = -1;

  private static final int MOST_KEYS = 32;
  private static final VarHandle CHILDREN = MethodHandles.arrayElementVarHandle(Object[].class);

  /** Each key is the first cell of the child after it. */
  private static final class Branch {
    final long[] keys;
    final Object[] children;

    Branch(long[] keys, Object... children) {
      this.keys = keys;
      this.children = children;
    }

    Object child(int index) {
      return CHILDREN.getAcquire(children, index);
    }
  }

  private record Halves(Object left, long firstOfRight, Object right) {}

  private record Path(@Nullable Path parent, Branch branch, int child) {}

  private final NodeKeys keys;
  private final StoredCell scratch = new StoredCell();
  private volatile Object root = NodeKeys.empty();

  CellTree(Arena arena) {
    keys = new NodeKeys(arena);
  }

  /** It goes before any that it equals. */
  void add(StoredCell cell, long address) {
    Object top = add(root, cell, address, NONE, NONE);
    if (top instanceof Halves(Object left, long middle, Object right)) {
      root = new Branch(keys.with(NodeKeys.empty(), 0, middle), left, right);
    } else if (!top.equals(root)) {
      root = top;
    }
  }

  /** Returns what stands for the node now. All its cells lie between those two. */
  private Object add(Object node, StoredCell cell, long address, long low, long high) {
    if (!(node instanceof Branch branch)) {
      var leaf = (long[]) node;
      long[] grown = keys.with(leaf, keys.countBefore(leaf, cell, scratch), address);
      return NodeKeys.count(grown) <= MOST_KEYS ? grown : halvesOf(grown, low, high);
    }
    int at = keys.countBefore(branch.keys, cell, scratch);
    long childLow = at == 0 ? low : NodeKeys.address(branch.keys, at - 1);
    long childHigh = at == NodeKeys.count(branch.keys) ? high : NodeKeys.address(branch.keys, at);
    Object child = add(branch.children[at], cell, address, childLow, childHigh);
    if (child instanceof Halves halves) {
      Branch grown = with(branch, at, halves);
      return NodeKeys.count(grown.keys) <= MOST_KEYS ? grown : halvesOf(grown, low, high);
    }
    if (!child.equals(branch.children[at])) {
      CHILDREN.setRelease(branch.children, at, child);
    }
    return branch;
  }

  private Branch with(Branch branch, int at, Halves halves) {
    Object[] children = Arrays.copyOf(branch.children, branch.children.length + 1);
    System.arraycopy(children, at, children, at + 1, branch.children.length - at);
    children[at] = halves.left();
    children[at + 1] = halves.right();
    return new Branch(keys.with(branch.keys, at, halves.firstOfRight()), children);
  }

  private Halves halvesOf(long[] leaf, long low, long high) {
    int count = NodeKeys.count(leaf);
    long middle = NodeKeys.address(leaf, count / 2);
    return new Halves(
        keys.part(leaf, 0, count / 2, low, middle),
        middle,
        keys.part(leaf, count / 2, count, middle, high));
  }

  private Halves halvesOf(Branch branch, long low, long high) {
    int count = NodeKeys.count(branch.keys);
    int half = count / 2;
    long middle = NodeKeys.address(branch.keys, half);
    return new Halves(
        new Branch(
            keys.part(branch.keys, 0, half, low, middle), Arrays.copyOf(branch.children, half + 1)),
        middle,
        new Branch(
            keys.part(branch.keys, half + 1, count, middle, high),
            Arrays.copyOfRange(branch.children, half + 1, count + 1)));
  }

  /** A place among the cells, for one thread. Each move gives an address, or {@link #NONE}. */
  final class Position {
    private @Nullable Path path;
    private long[] leaf = NodeKeys.empty();
    private int index;

    /** Moves to the first cell that is not before {@code key}. */
    long seek(StoredCell key, StoredCell view) {
      descendTo(key, view);
      return present();
    }

    long next() {
      index++;
      return present();
    }

    /** The last cell before {@code key}. The next move must be a seek. */
    long lastBefore(StoredCell key, StoredCell view) {
      descendTo(key, view);
      return index == 0 ? NONE : NodeKeys.address(leaf, index - 1);
    }

    /** Ends in the leaf of the last cell before {@code key}, if there is any. */
    private void descendTo(StoredCell key, StoredCell view) {
      path = null;
      Object node = root;
      while (node instanceof Branch branch) {
        node = enter(branch, keys.countBefore(branch.keys, key, view));
      }
      leaf = (long[]) node;
      index = keys.countBefore(leaf, key, view);
    }

    private Object enter(Branch branch, int child) {
      path = new Path(path, branch, child);
      return branch.child(child);
    }

    private long present() {
      return index < NodeKeys.count(leaf) || enterNextLeaf() ? NodeKeys.address(leaf, index) : NONE;
    }

    private boolean enterNextLeaf() {
      Path turn = path;
      while (turn != null && turn.child() == turn.branch().children.length - 1) {
        turn = turn.parent();
      }
      if (turn == null) {
        return false;
      }
      path = turn.parent();
      Object node = enter(turn.branch(), turn.child() + 1);
      while (node instanceof Branch branch) {
        node = enter(branch, 0);
      }
      leaf = (long[]) node;
      index = 0;
      return true;
    }
  }
}
