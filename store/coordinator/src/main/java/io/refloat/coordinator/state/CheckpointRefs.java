package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FencedLog.Span;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The latest manifest of each server. That of a dead one is final, and lasts as long as its log.
 */
public final class CheckpointRefs {
  private final Map<IncarnationId, CheckpointRef> byServer = new TreeMap<>();
  private final FileRefCounts files;

  CheckpointRefs(FileRefCounts files) {
    this.files = files;
  }

  public Optional<CheckpointRef> of(IncarnationId server) {
    return Optional.ofNullable(byServer.get(server));
  }

  /** Every edit before this entry of the server's log is in a run or in a recorded flush. */
  public long tailEntryOf(IncarnationId server) {
    return of(server).map(last -> last.place().tailEntry()).orElse(0L);
  }

  /** What heirs need of a fenced log. */
  public FencedWalState tailOf(IncarnationId server, List<Span> spans) {
    return new FencedWalState(server, spans).from(tailEntryOf(server));
  }

  List<CheckpointRef> all() {
    return List.copyOf(byServer.values());
  }

  void put(CheckpointRef manifest) {
    byServer.put(manifest.server(), manifest);
  }

  void record(ClusterChange.ManifestRecorded recorded) {
    IncarnationId server = recorded.server();
    var needed = new LinkedHashSet<>(of(server).map(CheckpointRef::files).orElse(List.of()));
    for (long file : recorded.dropped()) {
      needed.remove(file);
      files.condemn(StorageLayout.aheadFile(server.value(), file));
    }
    needed.add(recorded.place().file());
    put(new CheckpointRef(server, recorded.place(), List.copyOf(needed)));
  }

  /** No shard needs anything more from this dead server. */
  void release(IncarnationId server) {
    CheckpointRef last = byServer.remove(server);
    if (last != null) {
      last.paths().forEach(files::condemn);
    }
  }
}
