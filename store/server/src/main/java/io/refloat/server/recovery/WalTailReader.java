package io.refloat.server.recovery;

import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Gives a replay the groups of a {@link WalTail}, and fetches those that were left out a little
 * ahead of it. It lets go of each as it passes, so whoever keeps it afterwards keeps no edits.
 */
final class WalTailReader implements Iterator<ByteBuffer> {
  private static final int MOST_AHEAD = 8;

  private record Coming(long bytes, CompletableFuture<ByteBuffer> content) {}

  private final WalTail tail;
  private final long readAheadBytes;
  private final ServerCounters counters;
  private final NavigableSet<WalPiece> pieces = new TreeSet<>();
  private final List<WalPiece> allPieces;
  private final NavigableMap<WalPiece, Long> toFetch;
  private final Map<WalPiece, Coming> coming = new HashMap<>();
  private long comingBytes;

  /** {@code leftOutBytes} has the size of each group that is not in memory, by its piece. */
  WalTailReader(
      WalTail tail,
      Set<WalPiece> inMemory,
      SortedMap<WalPiece, Long> leftOutBytes,
      long readAheadBytes,
      ServerCounters counters) {
    this.tail = tail;
    this.toFetch = new TreeMap<>(leftOutBytes);
    this.readAheadBytes = readAheadBytes;
    this.counters = counters;
    pieces.addAll(inMemory);
    pieces.addAll(leftOutBytes.keySet());
    allPieces = List.copyOf(pieces);
  }

  @Override
  public boolean hasNext() {
    return !pieces.isEmpty();
  }

  @Override
  public ByteBuffer next() {
    WalPiece piece = pieces.removeFirst();
    if (toFetch.containsKey(piece)) {
      fetchNext();
    }
    Coming fetched = coming.remove(piece);
    comingBytes -= fetched == null ? 0 : fetched.bytes();
    while (!toFetch.isEmpty()
        && coming.size() < MOST_AHEAD
        && comingBytes + toFetch.firstEntry().getValue() <= readAheadBytes) {
      fetchNext();
    }
    ByteBuffer edits = fetched == null ? tail.take(piece) : await(fetched.content()).slice();
    counters.recoveryBytes().add(edits.remaining());
    return edits;
  }

  /** What {@link #next} gave at that place, fetched anew. For any thread. */
  ByteBuffer again(int place) {
    try {
      return await(tail.fetch(allPieces.get(place)));
    } catch (IllegalStateException e) {
      throw new StorageException(
          StorageException.Reason.UNAVAILABLE,
          "the dead log cannot be read again: " + e.getMessage(),
          e);
    }
  }

  private void fetchNext() {
    Map.Entry<WalPiece, Long> next = toFetch.pollFirstEntry();
    coming.put(next.getKey(), new Coming(next.getValue(), tail.fetch(next.getKey())));
    comingBytes += next.getValue();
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
