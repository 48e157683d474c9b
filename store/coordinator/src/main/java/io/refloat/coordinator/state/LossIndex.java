package io.refloat.coordinator.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells which of some losses a holder of files suffers from. */
public final class LossIndex {
  private final Map<String, Loss> files = new HashMap<>();
  private final Map<IncarnationId, List<Loss>> byServer = new HashMap<>();

  /**
   * A loss, and the keys of one holder that it may have held.
   *
   * @param awaitsSalvage whether it holds the holder up even if it has been given up
   */
  public record Hit(Loss loss, RowKeyRange range, boolean awaitsSalvage) {}

  public LossIndex(List<Loss> losses) {
    for (Loss loss : losses) {
      if (loss.kind() == Loss.Kind.SORTED_FILE) {
        files.put(loss.path(), loss);
      } else {
        byServer.computeIfAbsent(loss.server(), _ -> new ArrayList<>()).add(loss);
      }
    }
  }

  public Stream<Hit> hitsOn(FileHolder holder) {
    return holder.holds().flatMap(this::hitsOn);
  }

  public List<Hit> hitsOn(ShardState shard) {
    return hitsOn(new FileHolder.OfShard(shard)).toList();
  }

  /** A log or its runs are missed only by whoever has edits in them. */
  private Stream<Hit> hitsOn(Hold hold) {
    return switch (hold) {
      case Hold.Rows rows ->
          Stream.ofNullable(files.get(rows.path()))
              .filter(_ -> rows.need() != Hold.Need.GIVEN_UP)
              .map(loss -> new Hit(loss, rows.rows(), true));
      case Hold.Edits edits ->
          byServer.getOrDefault(edits.server(), List.of()).stream()
              .filter(loss -> loss.kind() != Loss.Kind.LOG || edits.readsLog())
              .map(loss -> new Hit(loss, edits.rows(), edits.awaitsSalvage()));
      case Hold.FilesIn _ -> Stream.empty(); // whoever has read it asks for an OfStoredFiles
      case Hold.Whole _, Hold.EpochFolder _, Hold.ServerFolders _ -> Stream.empty();
    };
  }
}
