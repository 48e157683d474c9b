package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Environment;
import io.refloat.environment.TimeSteps;
import io.refloat.shard.expiry.Horizons;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The memory tables that one server's reads hold. A shard stops counting a table once it has sealed
 * or flushed it, but the table stays on the heap until its last reader has left. Thread-safe.
 *
 * <p>Some are held by reads that are under way. Others are <em>kept</em> between the pieces of a
 * cut row, so that it can be read as of its first piece. Those can be taken back at any time. Until
 * then each counts as one of the {@link ReaderCount} of its files.
 */
public final class PinnedMemtables {
  /** A client that has not asked for the next piece by then has probably left. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(10);

  /** Meanwhile the files that compactions have replaced cannot be deleted. */
  private static final Duration KEPT_AT_MOST = Duration.ofMinutes(5);

  private static final int MOST_KEPT = 1_024;

  /**
   * The time is part of it: with no edit at all, later sources may lack cells that have expired.
   */
  record FirstPiece(ReadPath shard, long counter, long micros) {}

  /** What decided, beside its time and the schema, which cells had expired for a first piece. */
  record Ageing(TimeSteps steps, Horizons horizons) {}

  private record Kept(
      ReadView sources, Ageing ageing, int readers, long sinceNanos, long usedNanos) {
    Kept usedBy(int others, long nanos) {
      return new Kept(sources, ageing, others, sinceNanos, nanos);
    }

    void letGo() {
      sources.readers().leave();
    }
  }

  private final Environment environment;

  // Guarded by this. What was used longest ago comes first.
  private final Set<Hold> holds = new HashSet<>();
  private final SequencedMap<FirstPiece, Kept> kept = new LinkedHashMap<>();

  public PinnedMemtables(Environment environment) {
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
      ReadPath shard = entry.getKey().shard();
      Map<Object, Long> tables = outdated(shard, entry.getValue().sources(), counted);
      if (shard.isAbandoned()
          || environment.since(entry.getValue().usedNanos()).compareTo(KEPT_FOR) > 0
          || environment.since(entry.getValue().sinceNanos()).compareTo(KEPT_AT_MOST) > 0
          || (!tables.isEmpty() && bytes + sum(tables) > room)) {
        entry.getValue().letGo();
        entries.remove();
      } else {
        bytes += count(tables, counted);
      }
    }
    return bytes;
  }

  synchronized Hold hold(ReadPath shard, ReadView sources) {
    var hold = new Hold(shard, sources);
    holds.add(hold);
    return hold;
  }

  /**
   * {@code sources} must show exactly the edits up to the piece's counter. They are not kept if
   * some of their files have been replaced already, since somebody may be waiting for those.
   */
  synchronized void keep(FirstPiece piece, ReadView sources, Ageing ageing) {
    Kept before = kept.get(piece);
    long now = environment.nanos();
    if (before != null) {
      kept.putLast(piece, before.usedBy(before.readers() + 1, now));
    } else if (hasPresentFiles(piece, sources) && sources.readers().enter()) {
      kept.putLast(piece, new Kept(sources, ageing, 1, now, now));
    }
    if (kept.size() > MOST_KEPT) {
      kept.pollFirstEntry().getValue().letGo();
    }
  }

  /** Whether something is kept of the shard that may need files which it has replaced. */
  synchronized boolean keepsReplacedFilesOf(ReadPath shard) {
    return !withReplacedFiles(shard).isEmpty();
  }

  synchronized void letGoOfReplacedFilesOf(ReadPath shard) {
    withReplacedFiles(shard).forEach(piece -> requireNonNull(kept.remove(piece)).letGo());
  }

  private List<FirstPiece> withReplacedFiles(ReadPath shard) {
    return kept.entrySet().stream()
        .filter(it -> it.getKey().shard().equals(shard))
        .filter(it -> !hasPresentFiles(it.getKey(), it.getValue().sources()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean hasPresentFiles(FirstPiece piece, ReadView sources) {
    return sources.readers().equals(piece.shard().current().readers());
  }

  synchronized @Nullable ReadView keptAt(FirstPiece piece) {
    Kept found = kept.get(piece);
    if (found == null) {
      return null;
    }
    kept.putLast(piece, found.usedBy(found.readers(), environment.nanos()));
    return found.sources();
  }

  synchronized @Nullable Ageing ageingAt(FirstPiece piece) {
    Kept found = kept.get(piece);
    return found == null ? null : found.ageing();
  }

  /** One of those who read as of {@code piece} has had its last. */
  synchronized void finished(FirstPiece piece) {
    Kept found = kept.get(piece);
    if (found != null && found.readers() > 1) {
      kept.put(piece, found.usedBy(found.readers() - 1, found.usedNanos()));
    } else if (found != null) {
      kept.remove(piece);
      found.letGo();
    }
  }

  private static Map<Object, Long> outdated(ReadPath shard, ReadView held, Set<Object> counted) {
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
    private final ReadPath shard;
    private final ReadView sources;

    private Hold(ReadPath shard, ReadView sources) {
      this.shard = shard;
      this.sources = sources;
    }

    @Override
    public void close() {
      synchronized (PinnedMemtables.this) {
        holds.remove(this);
      }
    }
  }
}
