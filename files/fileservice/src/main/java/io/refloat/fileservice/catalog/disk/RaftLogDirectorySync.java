package io.refloat.fileservice.catalog.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Ratis syncs its log's files but not the directory that names them, so a power cut could take a
 * whole new file of acknowledged entries. This syncs the directory when that is needed. For one
 * thread at a time.
 */
public final class RaftLogDirectorySync {
  private final RaftFolder folder;
  private Optional<Path> durableOpenFile = Optional.empty();
  private long durableTerm;

  public RaftLogDirectorySync(RaftFolder folder) {
    this.folder = folder;
  }

  /**
   * Makes durable the names of the files that hold all that has been flushed, up to an entry of
   * {@code term}. A file is begun only after the open one is renamed, or else is cut off by entries
   * of another term, and then the new one may have the same name.
   *
   * @return whether a sync was needed
   */
  public boolean syncThrough(long term) throws IOException {
    if (term == durableTerm && durableOpenFile.filter(Files::exists).isPresent()) {
      return false;
    }
    Optional<Path> open =
        folder.names().stream().filter(RaftFolder::isOpenLog).findAny().map(folder::file);
    DurableFiles.sync(folder.files());
    durableOpenFile = open;
    durableTerm = term;
    return true;
  }
}
