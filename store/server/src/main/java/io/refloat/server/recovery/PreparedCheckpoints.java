package io.refloat.server.recovery;

import static java.util.stream.Collectors.toSet;

import io.refloat.environment.Environment;
import io.refloat.server.manifest.CheckpointReader;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.shard.file.FileOutline;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The manifests, the outlines of files and the ends of runs that an heir has read before it was
 * given the shards. Those files never change, so nothing here can be out of date. For any thread.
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

  /**
   * Blocks while it reads the manifest, and begins as many other reads as there is memory for. Then
   * it waits for the outlines, and returns the files that those describe. Empty if this is a
   * repeat, or the opens have overtaken it.
   */
  public Optional<Set<StoragePath>> prepare(
      long owner, ManifestLocation place, SortedMap<Long, Long> flushedThrough) {
    var prepared = new Prepared(newReader(owner, place));
    synchronized (this) {
      var key = new Key(owner, place.file());
      if (shared.containsKey(key) || all.putIfAbsent(key, prepared) != null) {
        return Optional.empty();
      }
    }
    environment.after(keptFor, () -> take(owner, place));
    Executor threads = read -> environment.start("prepare-run", read);
    var outlines = new ArrayList<CompletableFuture<List<FileOutline>>>();
    flushedThrough.forEach(
        (number, flushed) -> {
          var epoch = new Epoch(number);
          long outlineBytes = prepared.reader.outlineBytesOf(epoch);
          if (outlineBytes > 0 && hold(prepared, outlineBytes)) {
            outlines.add(prepared.reader.prepareOutlines(epoch, threads));
          }
          for (CheckpointedRun run : prepared.reader.runsOf(epoch, flushed)) {
            if (hold(prepared, run.outline().bytesToReadAhead())) {
              prepared.reader.prepare(run, threads);
            }
          }
        });
    return isTaken(prepared)
        ? Optional.empty()
        : Optional.of(
            outlines.stream()
                .flatMap(it -> it.join().stream())
                .map(FileOutline::path)
                .collect(toSet()));
  }

  /** The commands of one recovery share a reader, since a manifest of many shards is large. */
  synchronized CheckpointReader readerOf(long owner, ManifestLocation place) {
    var key = new Key(owner, place.file());
    CheckpointReader reader = shared.get(key);
    if (reader == null) {
      reader = take(owner, place).orElseGet(() -> newReader(owner, place));
      shared.put(key, reader);
      environment.after(keptFor, () -> stopSharing(key));
    }
    return reader;
  }

  private CheckpointReader newReader(long owner, ManifestLocation place) {
    return new CheckpointReader(storage, owner, place, Optional.empty(), environment::nanos);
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

  private synchronized boolean isTaken(Prepared prepared) {
    return prepared.isTaken;
  }

  private synchronized boolean hold(Prepared prepared, long bytes) {
    if (prepared.isTaken || !memory.holdAll(bytes)) {
      return false;
    }
    prepared.heldBytes += bytes;
    return true;
  }
}
