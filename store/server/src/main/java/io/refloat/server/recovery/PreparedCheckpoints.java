package io.refloat.server.recovery;

import io.refloat.environment.Environment;
import io.refloat.server.manifest.CheckpointReader;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The manifests, and the ends of the runs, that an heir has read before it was given the shards.
 * Those files never change, so nothing here can be out of date. For any thread.
 */
public final class PreparedCheckpoints {
  private record Key(long owner, long manifestFile) {}

  private static final class Prepared {
    final CheckpointReader reader;
    long heldBytes;
    boolean isTaken;

    Prepared(CheckpointReader reader) {
      this.reader = reader;
    }
  }

  private final SharedStorage storage;
  private final RecoveryContext.Memory memory;
  private final Environment environment;
  private final Duration keptFor;
  private final Map<Key, Prepared> all = new HashMap<>(); // guarded by this
  private final Map<Key, CheckpointReader> shared = new HashMap<>(); // guarded by this

  public PreparedCheckpoints(
      SharedStorage storage,
      RecoveryContext.Memory memory,
      Environment environment,
      Duration keptFor) {
    this.storage = storage;
    this.memory = memory;
    this.environment = environment;
    this.keptFor = keptFor;
  }

  /** Blocks while it reads the manifest, and begins as many other reads as there is memory for. */
  public void prepare(long owner, ManifestLocation place, SortedMap<Long, Long> flushedThrough) {
    var prepared = new Prepared(new CheckpointReader(storage, owner, place));
    synchronized (this) {
      if (all.putIfAbsent(new Key(owner, place.file()), prepared) != null) {
        return;
      }
    }
    environment.after(keptFor, () -> take(owner, place));
    flushedThrough.forEach(
        (epoch, flushed) -> {
          for (CheckpointedRun run : prepared.reader.runsOf(new Epoch(epoch), flushed)) {
            if (hold(prepared, run.outline().tailBytes())) {
              prepared.reader.prepare(run, read -> environment.start("prepare-run", read));
            }
          }
        });
  }

  /** The commands of one recovery share a reader, since a manifest of many shards is large. */
  synchronized CheckpointReader readerOf(long owner, ManifestLocation place) {
    var key = new Key(owner, place.file());
    CheckpointReader reader = shared.get(key);
    if (reader == null) {
      reader = take(owner, place).orElseGet(() -> new CheckpointReader(storage, owner, place));
      shared.put(key, reader);
      environment.after(keptFor, () -> stopSharing(key));
    }
    return reader;
  }

  private synchronized void stopSharing(Key key) {
    shared.remove(key);
  }

  /** From now on the caller accounts for the memory of the runs that it uses. */
  synchronized Optional<CheckpointReader> take(long owner, ManifestLocation place) {
    Prepared prepared = all.remove(new Key(owner, place.file()));
    if (prepared == null) {
      return Optional.empty();
    }
    prepared.isTaken = true;
    memory.release(prepared.heldBytes);
    return Optional.of(prepared.reader);
  }

  private synchronized boolean hold(Prepared prepared, long bytes) {
    if (prepared.isTaken || !memory.holdAll(bytes)) {
      return false;
    }
    prepared.heldBytes += bytes;
    return true;
  }
}
