package io.refloat.coordinator.state;

import io.refloat.protocol.StorageLayout;
import java.util.Optional;

/**
 * One thing in shared storage that a {@link FileHolder} keeps from being deleted, or depends on.
 */
public sealed interface Hold {
  /** The path under which {@link FileRefCounts} counts it, if it does. */
  default Optional<String> countedPath() {
    return switch (this) {
      case Rows rows -> Optional.of(rows.path()).filter(_ -> rows.isCounted());
      case Edits edits -> Optional.of(edits.log()).filter(_ -> edits.isCounted());
      case Whole _, FilesIn _, EpochFolder _, ServerFolders _ -> Optional.empty();
    };
  }

  /** How much its holder would miss it. It is kept in each case. */
  enum Need {
    NEEDED,
    /** An operator has given it up, and its holder has yet to go on without it. */
    BEING_GIVEN_UP,
    /** Its holder goes on naming what has been given up, but waits for nothing. */
    GIVEN_UP
  }

  /**
   * Some rows of a sorted file.
   *
   * @param isCounted whether it is among the {@link FileRefCounts}
   */
  record Rows(String path, RowKeyRange rows, Need need, boolean isCounted) implements Hold {}

  /**
   * Edits of some rows that are in a dead server's log, or in the runs that it has split ahead.
   *
   * @param isCounted whether it is among the {@link FileRefCounts}, as a reference to the log
   * @param readsLog false once they have been replayed, after which only the runs are read
   * @param awaitsSalvage whether runs that have been given up may still be holding it up
   */
  record Edits(
      IncarnationId server,
      RowKeyRange rows,
      boolean isCounted,
      boolean readsLog,
      boolean awaitsSalvage)
      implements Hold {
    public String log() {
      return StorageLayout.serverLog(server.value());
    }
  }

  /** A log or a file of runs, which belongs to no rows in particular. */
  record Whole(String path) implements Hold {}

  /** The sorted files that a manifest names. Only storage knows which those are. */
  record FilesIn(SnapshotManifest manifest) implements Hold {}

  /** Any sorted file of an epoch, since one that no record names yet may still be reported. */
  record EpochFolder(AssignmentEpoch epoch) implements Hold {}

  /** The log of an incarnation, and likewise any of its runs and flush notes. */
  record ServerFolders(IncarnationId server) implements Hold {}
}
