package io.refloat.coordinator.backup;

import com.google.common.collect.AbstractIterator;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.util.HashSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Cuts a snapshot's parts into the pages of a backup, whose files have no keys yet. */
final class ExportedPages extends AbstractIterator<BackupManifest> {
  /** About what a file adds to a page once it has its key and its digest. */
  private static final int BYTES_PER_FILE = 200;

  private final Iterator<SnapshotPart> parts;
  private final long pageBytes;

  /** A page has one part, and then more until it takes {@code pageBytes}. */
  ExportedPages(Iterator<SnapshotPart> parts, long pageBytes) {
    this.parts = parts;
    this.pageBytes = pageBytes;
  }

  @Override
  protected @Nullable BackupManifest computeNext() {
    var page = BackupManifest.newBuilder();
    var paths = new HashSet<String>();
    for (long bytes = 0; bytes < pageBytes && parts.hasNext(); ) {
      StoredSnapshotPart.Builder part = SnapshotCodec.encode(parts.next()).toBuilder();
      for (var file : part.getFilesBuilderList()) {
        file.clearLocator(); // which means nothing in another cluster
        if (paths.add(file.getPath())) {
          page.addFiles(BackupFile.newBuilder().setPath(file.getPath()).setBytes(file.getBytes()));
          bytes += BYTES_PER_FILE;
        }
      }
      StoredSnapshotPart built = part.build();
      page.addParts(built);
      bytes += built.getSerializedSize() + 1;
    }
    SnapshotImport.requireRecordable(page.getPartsList());
    return page.getPartsCount() == 0 ? endOfData() : page.build();
  }
}
