package io.refloat.storage.memory;

import io.refloat.storage.FencedLog;
import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The names and counters that all clients of one storage share. Nothing here blocks. */
final class Contents {
  private final NavigableMap<String, Stored> byName = new TreeMap<>();
  private final Map<String, Long> generations = new HashMap<>();
  private final Capacity capacity = new Capacity();
  private final Map<String, Stored> away = new HashMap<>();
  private Consumer<StoragePath> deleted = _ -> {};
  private long made;
  private boolean preparesFences;

  Capacity capacity() {
    return capacity;
  }

  synchronized Locator addFile(StoragePath path, byte[] bytes, long reserveBytes) {
    capacity.requireRoomForFile(path, bytes.length, reserveBytes);
    var file = new StoredFile(path, made++, bytes);
    add(path, file);
    capacity.add(bytes.length);
    return file.locator();
  }

  synchronized StoredLog createLog(StoragePath path) {
    var log = new StoredLog(path, made++, capacity);
    add(path, log);
    return log;
  }

  synchronized StoredFile file(StoragePath path) {
    if (byName.get(path.name()) instanceof StoredFile file) {
      return file;
    }
    throw new StorageException(Reason.NOT_FOUND, "there is no file " + path);
  }

  synchronized StoredLog log(StoragePath path) {
    if (byName.get(path.name()) instanceof StoredLog log) {
      return log;
    }
    throw new StorageException(Reason.NOT_FOUND, "there is no log " + path);
  }

  synchronized Stored stored(StoragePath path) {
    return Objects.requireNonNull(byName.get(path.name()));
  }

  synchronized FencedLog fence(StoragePath path) {
    return (byName.get(path.name()) instanceof StoredLog log ? log : createLog(path)).fence();
  }

  synchronized void allowPreparedFences() {
    preparesFences = true;
  }

  synchronized List<FencedLog.Span> prepareFence(StoragePath path) {
    return preparesFences && byName.get(path.name()) instanceof StoredLog log
        ? log.spans()
        : List.of();
  }

  synchronized List<StoragePath> list(String prefix, String after, int limit) {
    boolean fromStart = after.compareTo(prefix) < 0;
    return byName.tailMap(fromStart ? prefix : after, fromStart).keySet().stream()
        .takeWhile(name -> name.startsWith(prefix))
        .limit(limit)
        .map(StoragePath::new)
        .toList();
  }

  synchronized void delete(StoragePath path) {
    Stored stored = byName.remove(path.name());
    if (stored instanceof StoredFile file) {
      capacity.add(-file.bytes().length);
    }
    if (stored != null) {
      stored.delete();
      deleted.accept(path);
    }
  }

  synchronized void onDelete(Consumer<StoragePath> listener) {
    deleted = listener;
  }

  synchronized void takeAway(StoragePath path) {
    away.put(path.name(), Objects.requireNonNull(byName.remove(path.name())));
  }

  synchronized void bringBack(StoragePath path) {
    Stored stored = away.remove(path.name());
    if (stored != null) {
      byName.put(path.name(), stored);
    }
  }

  synchronized Set<String> away() {
    return Set.copyOf(away.keySet());
  }

  synchronized long generation(String counter) {
    return generations.getOrDefault(counter, 0L);
  }

  synchronized boolean advance(String counter, long expected) {
    if (generation(counter) != expected) {
      return false;
    }
    generations.put(counter, expected + 1);
    return true;
  }

  private void add(StoragePath path, Stored stored) {
    if (byName.putIfAbsent(path.name(), stored) != null) {
      throw new StorageException(Reason.ALREADY_EXISTS, path + " already exists");
    }
  }
}
