package io.refloat.server.manifest;

import static java.util.Objects.requireNonNull;

import io.refloat.protocol.StorageLayout;
import io.refloat.server.manifest.CheckpointManifest.Listing;
import io.refloat.server.manifest.CheckpointManifest.PlacedList;
import io.refloat.server.manifest.CheckpointManifest.PlacedRun;
import io.refloat.shard.file.FileOutline;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.LostRuns;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.Locator;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A dead server's last manifest, which an heir reads once for all the shards that it inherits. */
public final class CheckpointReader {
  private static final int HEAP_PER_OUTLINE_BYTE = 4;

  private record RunPlace(StoragePath file, long offset) {}

  private final Map<RunPlace, CheckpointedRun> prepared = new ConcurrentHashMap<>();
  private final Map<Epoch, CompletableFuture<List<FileOutline>>> preparedOutlines =
      new ConcurrentHashMap<>();
  private final SharedStorage storage;
  private final long dead;
  private final ManifestLocation place;
  private final Optional<List<Long>> survivors;
  private final LongSupplier clock;
  private volatile long nanosOfARead = Long.MAX_VALUE;

  // The lock guards the rest. A file that has a locator is opened without a call to anyone.
  private final Lock lock = new ReentrantLock();
  private final Map<Long, FileReader> opened = new HashMap<>();
  private final Map<StoragePath, LostRuns.File> remains = new LinkedHashMap<>();
  private Set<String> silentNodes = Set.of();
  private @Nullable CheckpointManifest manifest;

  public CheckpointReader(SharedStorage storage, long deadIncarnation, ManifestLocation place) {
    this(storage, deadIncarnation, place, Optional.empty(), () -> 0);
  }

  /** If some files of runs have been given up, {@code survivors} has the numbers of the others. */
  public CheckpointReader(
      SharedStorage storage,
      long deadIncarnation,
      ManifestLocation place,
      Optional<List<Long>> survivors,
      LongSupplier clock) {
    this.clock = clock;
    this.survivors = survivors;
    this.storage = storage;
    this.dead = deadIncarnation;
    this.place = place;
  }

  /**
   * The runs of an epoch with edits above {@code flushedThrough}, in order. Blocks. If storage
   * fails, the next caller tries again.
   */
  public List<CheckpointedRun> runsOf(Epoch epoch, long flushedThrough) {
    lock.lock();
    try {
      CheckpointManifest read = read();
      Listing listing = read.of(epoch);
      // If nothing follows the missing edits, no gap in the counters would give them away.
      if (flushedThrough < listing.flushedThrough()) {
        throw new CorruptDataException(
            "edit %d of %s is in no file and no run".formatted(flushedThrough + 1, epoch));
      }
      return listing.runs().stream()
          .filter(run -> run.outline().through() > flushedThrough)
          .map(run -> inherit(run, read))
          .toList();
    } finally {
      lock.unlock();
    }
  }

  /** Reads the manifest, so that a shard with several dead logs need not read theirs in turn. */
  public void readAhead() {
    lock.lock();
    try {
      read();
    } catch (RuntimeException _) {
      // Whoever needs it tries again, and fails its shard's open.
    } finally {
      lock.unlock();
    }
  }

  /** Begins to read the end of a run, for whoever is first to ask for it {@link #prefetched}. */
  public void prepare(CheckpointedRun run, Executor threads) {
    prepared.put(new RunPlace(run.path(), run.offset()), run.prefetched(threads));
  }

  /** The same run, with the read of its end begun. */
  public CheckpointedRun prefetched(CheckpointedRun run, Executor threads) {
    CheckpointedRun begun = prepared.remove(new RunPlace(run.path(), run.offset()));
    return begun != null ? begun : run.prefetched(threads);
  }

  /** What is left of some files that were given up. Blocks as {@link #runsOf} does. */
  public LostRuns remainsOf(List<Long> files) {
    lock.lock();
    try {
      if (!files.isEmpty() && (remains.isEmpty() || storage.hasAnyReturned(silentNodes))) {
        remains.clear();
        silentNodes = storage.silentNodes();
      }
      files.forEach(file -> remains.computeIfAbsent(pathOf(file), _ -> salvage(file)));
      return new LostRuns(new LinkedHashMap<>(remains), silentNodes);
    } finally {
      lock.unlock();
    }
  }

  private LostRuns.File salvage(long file) {
    List<FileRemains> stretches = storage.salvageFile(pathOf(file));
    var runs = new TreeMap<Long, Long>();
    CheckpointManifest.atEndOf(stretches).stream()
        .flatMap(it -> it.epochs().values().stream())
        .flatMap(listing -> listing.runs().stream())
        .filter(run -> run.file() == file)
        .forEach(run -> runs.put(run.offset(), (long) run.outline().bytes()));
    return new LostRuns.File(stretches, runs);
  }

  /**
   * About what an epoch's outlines take in memory; 0 if none are listed. Blocks as {@link #runsOf}
   * does.
   */
  public long outlineBytesOf(Epoch epoch) {
    lock.lock();
    try {
      PlacedList list = read().outlines().get(epoch);
      return list == null ? 0 : HEAP_PER_OUTLINE_BYTE * (long) list.bytes();
    } finally {
      lock.unlock();
    }
  }

  /** Begins to read them, and shares that with whoever is first to {@linkplain #outlinesOf ask}. */
  public CompletableFuture<List<FileOutline>> prepareOutlines(Epoch epoch, Executor threads) {
    CompletableFuture<List<FileOutline>> begun = outlinesOf(epoch, threads);
    preparedOutlines.put(epoch, begun);
    return begun;
  }

  /**
   * Begins to read the outlines of the files that an epoch had lately, which must be listed. The
   * result is empty if they cannot be read, since the files themselves have all of it.
   */
  public CompletableFuture<List<FileOutline>> outlinesOf(Epoch epoch, Executor threads) {
    CompletableFuture<List<FileOutline>> prepared = preparedOutlines.remove(epoch);
    if (prepared != null) {
      return prepared;
    }
    lock.lock();
    try {
      PlacedList list = requireNonNull(read().outlines().get(epoch));
      Supplier<ByteBuffer> begun =
          open(list.file(), read().earlierFiles().getOrDefault(list.file(), place.locator()))
              .beginRead(list.offset(), list.bytes());
      return CompletableFuture.supplyAsync(() -> FileOutline.decode(begun.get()), threads)
          .exceptionally(_ -> List.of());
    } catch (StorageException | IndexOutOfBoundsException _) {
      return CompletableFuture.completedFuture(List.of());
    } finally {
      lock.unlock();
    }
  }

  /** How long storage took to give the manifest. The most that there is until it has. */
  public long nanosOfARead() {
    return nanosOfARead;
  }

  private CheckpointManifest read() {
    if (manifest == null) {
      long start = clock.getAsLong();
      manifest = survivors.map(this::pieceTogether).orElseGet(this::readLast);
      nanosOfARead = clock.getAsLong() - start;
    }
    return manifest;
  }

  private CheckpointManifest readLast() {
    return CheckpointManifest.decode(
        open(place.file(), place.locator()).read(place.offset(), place.bytes()));
  }

  /** The last manifest may be gone, or name only the lost merger of runs that are still there. */
  private CheckpointManifest pieceTogether(List<Long> files) {
    var manifests = new ArrayList<CheckpointManifest>();
    for (long number : files) {
      FileReader file = opened.computeIfAbsent(number, _ -> storage.openFile(pathOf(number)));
      if (number == place.file()) {
        manifests.add(readLast());
      } else {
        CheckpointManifest.atEndOf(FileRemains.allOf(file)).ifPresent(manifests::add);
      }
    }
    return CheckpointManifest.ofRunsIn(Set.copyOf(files), manifests);
  }

  private CheckpointedRun inherit(PlacedRun run, CheckpointManifest read) {
    Locator locator = read.earlierFiles().getOrDefault(run.file(), place.locator());
    return CheckpointedRun.later(
        run.outline(), pathOf(run.file()), open(run.file(), locator), run.offset());
  }

  private FileReader open(long file, Locator locator) {
    return opened.computeIfAbsent(file, _ -> storage.openFile(pathOf(file), locator));
  }

  private StoragePath pathOf(long file) {
    return new StoragePath(StorageLayout.aheadFile(dead, file));
  }
}
