package io.refloat.backup;

import java.io.IOException;

/**
 * An empty object for each backup, which keeps its files from being pruned while its header and its
 * manifest are mislaid. Backups from before cluster version 9 have none, so a place has a mark once
 * all of its backups are known to have theirs.
 */
record BackupIndex(CheckedObjects objects) {
  /** The first cluster version whose backups enter themselves. */
  static final int SINCE_VERSION = 9;

  /** Among the entries and after them, so that it goes when they go, and is copied last. */
  static final String MARK = BackupId.INDEX + "~complete";

  /** Also refuses a place in which a late writer could replace this backup's manifest. */
  void enter(BackupId id) throws IOException {
    add(id);
    // Nobody reads an entry, so it can be risked, and the trial leaves nothing to delete.
    objects.store().putIfAbsent(id.indexKey(), new byte[1]);
    if (objects.store().size(id.indexKey()).orElse(0) == 1) {
      throw new BackupException(BackupException.NO_CONDITIONAL_WRITES);
    }
  }

  void add(BackupId id) throws IOException {
    objects.write(id.indexKey(), _ -> {});
  }

  boolean has(BackupId id) throws IOException {
    return objects.store().size(id.indexKey()).isPresent();
  }

  boolean isMarked() throws IOException {
    return objects.store().size(MARK).isPresent();
  }

  void mark() throws IOException {
    objects.write(MARK, _ -> {});
  }
}
