package io.refloat.shard;

import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The memory tables that one server's reads hold. A shard stops counting a table once it has sealed
 * or flushed it, but the table stays on the heap until its last reader has left. Thread-safe.
 *
 * <p>Some are held by reads that are under way. Others are <em>kept</em> between the pieces of a
 * cut row, so that it can be read as of its first piece. Those can be taken back at any time.
 */
public final class HeldTables {
  /** A client that has not asked for the next piece by then has probably left. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(10);

  private static final int MOST_KEPT = 1_024;

  /**
   * The time is part of it: with no edit at all, later sources may lack cells that have expired.
   */
  record FirstPiece(Contents shard, long counter, long micros) {}

  private record Kept(Sources sources, int readers, long usedNanos) {}

  private final Environment environment;

  // Guarded by this. What was used longest ago comes first.
  private final Set<Hold> holds = new HashSet<>();
  private final SequencedMap<FirstPiece, Kept> kept = new LinkedHashMap<>();

  public HeldTables(Environment environment) {
    this.environment = environment;
  }

  /**
   * The heap that only reads hold. First lets go of what has been kept for too long, and of what
   * would bring the result above {@code room}.
   */
  public synchronized long measure(long room) {
    Set<Object> counted = new HashSet<>();
    long bytes = 0;
    for (Hold hold : holds) {
      bytes += count(outdated(hold.shard, hold.sources, counted), counted);
    }
    for (var entries = kept.reversed().entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<FirstPiece, Kept> entry = entries.next();
      Contents shard = entry.getKey().shard();
      Map<Object, Long> tables = outdated(shard, entry.getValue().sources(), counted);
      if (shard.isAbandoned()
          || environment.since(entry.getValue().usedNanos()).compareTo(KEPT_FOR) > 0
          || (!tables.isEmpty() && bytes + sum(tables) > room)) {
        entries.remove();
      } else {
        bytes += count(tables, counted);
      }
    }
    return bytes;
  }

  synchronized Hold hold(Contents shard, Sources sources) {
    var hold = new Hold(shard, sources);
    holds.add(hold);
    return hold;
  }

  /** {@code sources} must show exactly the edits up to the piece's counter. */
  synchronized void keep(FirstPiece piece, Sources sources) {
    Kept before = kept.get(piece);
    int readers = before == null ? 1 : before.readers() + 1;
    kept.putLast(piece, new Kept(sources, readers, environment.nanos()));
    if (kept.size() > MOST_KEPT) {
      kept.pollFirstEntry();
    }
  }

  synchronized @Nullable Sources keptAt(FirstPiece piece) {
    Kept found = kept.get(piece);
    if (found == null) {
      return null;
    }
    kept.putLast(piece, new Kept(found.sources(), found.readers(), environment.nanos()));
    return found.sources();
  }

  /** One of those who read as of {@code piece} has had its last. */
  synchronized void finished(FirstPiece piece) {
    kept.computeIfPresent(
        piece,
        (_, it) ->
            it.readers() == 1 ? null : new Kept(it.sources(), it.readers() - 1, it.usedNanos()));
  }

  private static Map<Object, Long> outdated(Contents shard, Sources held, Set<Object> counted) {
    Map<Object, Long> tables = held.heapBytesByTable();
    if (!shard.isAbandoned()) {
      shard.current().heapBytesByTable().keySet().forEach(tables::remove);
    }
    tables.keySet().removeIf(counted::contains);
    return tables;
  }

  private static long count(Map<Object, Long> tables, Set<Object> counted) {
    counted.addAll(tables.keySet());
    return sum(tables);
  }

  private static long sum(Map<Object, Long> tables) {
    return tables.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts until it is closed. */
  final class Hold implements AutoCloseable {
    private final Contents shard;
    private final Sources sources;

    private Hold(Contents shard, Sources sources) {
      this.shard = shard;
      this.sources = sources;
    }

    @Override
    public void close() {
      synchronized (HeldTables.this) {
        holds.remove(this);
      }
    }
  }
}
