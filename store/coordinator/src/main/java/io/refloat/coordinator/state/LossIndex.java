package io.refloat.coordinator.state;

import io.refloat.coordinator.state.Assignment.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells which of some losses a shard suffers from. */
public final class LossIndex {
  private final Map<String, Loss> files = new HashMap<>();
  private final Map<IncarnationId, List<Loss>> byServer = new HashMap<>();

  /** A loss, and the keys of one shard that it may have held. */
  public record Hit(Loss loss, RowKeyRange range) {}

  public LossIndex(List<Loss> losses) {
    for (Loss loss : losses) {
      if (loss.kind() == Loss.Kind.SORTED_FILE) {
        files.put(loss.path(), loss);
      } else {
        byServer.computeIfAbsent(loss.server(), _ -> new ArrayList<>()).add(loss);
      }
    }
  }

  /** A snapshot's lost logs and runs, and its lost files that nobody has given up yet. */
  public Stream<Hit> hitsOn(Snapshot snapshot) {
    return Stream.concat(
        hitsOnFiles(snapshot.files()), snapshot.bequests().flatMap(this::hitsOnEdits));
  }

  public Stream<Hit> hitsOn(StagedLoad load) {
    return hitsOnFiles(load.files().stream());
  }

  public List<Hit> hitsOn(ShardState shard) {
    var hits = new ArrayList<Hit>();
    for (SortedFileRef file : shard.contents().files()) {
      Loss loss = files.get(file.path());
      if (loss != null) {
        hits.add(new Hit(loss, file.range().clippedTo(shard.range()).orElse(shard.range())));
      }
    }
    shard.contents().bequests().forEach(it -> add(hits, it.server(), it.range(), shard));
    if (shard.phase() == Phase.RECOVERING) {
      add(hits, shard.server(), shard.range(), shard);
    }
    return hits;
  }

  private Stream<Hit> hitsOnEdits(UnflushedWalRef edits) {
    return byServer.getOrDefault(edits.server(), List.of()).stream()
        .map(loss -> new Hit(loss, edits.range()));
  }

  private Stream<Hit> hitsOnFiles(Stream<SortedFileRef> references) {
    return references
        .filter(file -> !file.givenUp())
        .flatMap(
            file -> Stream.ofNullable(files.get(file.path())).map(it -> new Hit(it, file.range())));
  }

  /** A shard that is open has replayed the log already, but still reads the runs where they lie. */
  private void add(List<Hit> hits, IncarnationId server, RowKeyRange range, ShardState shard) {
    for (Loss loss : byServer.getOrDefault(server, List.of())) {
      if (loss.kind() != Loss.Kind.LOG || shard.phase() != Phase.OPEN) {
        hits.add(new Hit(loss, range));
      }
    }
  }
}
