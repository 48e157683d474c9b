package io.refloat.server.inheritance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Gives a replay the groups of a {@link Tail}, and fetches those that were left out a little ahead
 * of it. It lets go of each as it passes, so whoever keeps it afterwards keeps no edits.
 */
final class TailReader implements Iterator<ByteBuffer> {
  private static final int MOST_AHEAD = 8;

  private record Coming(long bytes, CompletableFuture<ByteBuffer> content) {}

  private final EditSource source;
  private final long epoch;
  private final long flushedThrough;
  private final long readAheadBytes;
  private final NavigableMap<Integer, EditGroup> left;
  private final Queue<Coming> coming = new ArrayDeque<>();
  private long comingBytes;

  TailReader(
      EditSource source,
      long epoch,
      long flushedThrough,
      SortedMap<Integer, EditGroup> byStretch,
      long readAheadBytes) {
    this.source = source;
    this.epoch = epoch;
    this.flushedThrough = flushedThrough;
    this.left = new TreeMap<>(byStretch);
    this.readAheadBytes = readAheadBytes;
  }

  @Override
  public boolean hasNext() {
    return !coming.isEmpty() || !left.isEmpty();
  }

  @Override
  public ByteBuffer next() {
    if (coming.isEmpty()) {
      beginNext();
    }
    Coming next = coming.remove();
    comingBytes -= next.bytes();
    while (!left.isEmpty()
        && coming.size() < MOST_AHEAD
        && comingBytes + left.firstEntry().getValue().bytes() <= readAheadBytes) {
      beginNext();
    }
    return await(next.content()).slice();
  }

  private void beginNext() {
    Map.Entry<Integer, EditGroup> next = left.pollFirstEntry();
    EditGroup group = next.getValue();
    coming.add(
        new Coming(
            group.bytes(),
            group.isLeftOut()
                ? source.fetchWhole(next.getKey(), epoch, flushedThrough)
                : completedFuture(group.content().getFirst())));
    comingBytes += group.bytes();
  }

  private static ByteBuffer await(CompletableFuture<ByteBuffer> content) {
    try {
      return content.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("cannot fetch edits: " + e.getMessage(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while fetching edits");
    }
  }
}
