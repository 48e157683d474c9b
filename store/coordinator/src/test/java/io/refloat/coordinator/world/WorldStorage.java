package io.refloat.coordinator.world;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.util.ArrayList;
import java.util.List;

/**
 * Shared storage as a coordinator sees it: the servers' files are the world's, and its own real.
 */
public final class WorldStorage implements SharedStorage {

  private final World world;
  private final SharedStorage own;

  public WorldStorage(World world, SharedStorage own) {
    this.world = world;
    this.own = own;
  }

  /** Each edit counts as large, so that a log of a few is a long one. */
  @Override
  public StorageSpace space() {
    return world.space;
  }

  @Override
  public FencedLog fenceLog(StoragePath path) {
    FencedLog real = own.fenceLog(path);
    if (!isServers(path.name())) {
      return real;
    }
    world.fencedAt.putIfAbsent(path.name(), world.now());
    long end = world.stored.computeIfAbsent(path.name(), _ -> new ArrayList<>()).size();
    return new FencedLog(
        0,
        end,
        end == 0 ? List.of() : List.of(new FencedLog.Span(0, end, end * world.logEntryBytes)));
  }

  @Override
  public List<StoragePath> list(String prefix, String after, int limit) {
    List<StoragePath> real = own.list(prefix, after, limit);
    return !isServers(prefix)
        ? real
        : world.stored.tailMap(after, false).keySet().stream()
            .filter(name -> name.startsWith(prefix))
            .limit(limit)
            .map(StoragePath::new)
            .toList();
  }

  @Override
  public void delete(StoragePath path) {
    own.delete(path);
    world.stored.remove(path.name());
  }

  private static boolean isServers(String name) {
    return !name.startsWith(StorageLayout.SNAPSHOT_MANIFESTS)
        && StorageLayout.FOLDERS.stream().anyMatch(name::startsWith);
  }

  @Override
  public long clusterId() {
    return own.clusterId();
  }

  @Override
  public FileWriter createFile(StoragePath path) {
    return own.createFile(path);
  }

  @Override
  public FileReader openFile(StoragePath path) {
    return own.openFile(path);
  }

  @Override
  public FileReader openFile(StoragePath path, Locator locator) {
    return own.openFile(path, locator);
  }

  @Override
  public LogReader readSpan(StoragePath path, FencedLog.Span span) {
    return own.readSpan(path, span);
  }

  @Override
  public LogWriter createLog(StoragePath path) {
    return own.createLog(path);
  }

  @Override
  public LogReader readLog(StoragePath path, long from) {
    return own.readLog(path, from);
  }

  @Override
  public long generation(String counter) {
    return own.generation(counter);
  }

  @Override
  public boolean advanceGeneration(String counter, long expected) {
    return own.advanceGeneration(counter, expected);
  }

  @Override
  public void close() {
    own.close();
  }
}
