package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The latest manifest of each server. That of a dead one is final, and lasts as long as its log.
 */
public final class Manifests {
  private final Map<Incarnation, Manifest> byServer = new TreeMap<>();
  private final Files files;

  Manifests(Files files) {
    this.files = files;
  }

  public Optional<Manifest> of(Incarnation server) {
    return Optional.ofNullable(byServer.get(server));
  }

  List<Manifest> all() {
    return List.copyOf(byServer.values());
  }

  void put(Manifest manifest) {
    byServer.put(manifest.server(), manifest);
  }

  void record(Change.ManifestRecorded recorded) {
    Incarnation server = recorded.server();
    var needed = new LinkedHashSet<>(of(server).map(Manifest::files).orElse(List.of()));
    for (long file : recorded.dropped()) {
      needed.remove(file);
      files.condemn(StorageLayout.aheadFile(server.value(), file));
    }
    needed.add(recorded.place().file());
    put(new Manifest(server, recorded.place(), List.copyOf(needed)));
  }

  /** No shard needs anything more from this dead server. */
  void release(Incarnation server) {
    Manifest last = byServer.remove(server);
    if (last != null) {
      last.paths().forEach(files::condemn);
    }
  }
}
