package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupManifests;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.backup.BackupPage;
import io.refloat.protocol.table.KeyRange;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the files that a backup may share with its base, and reads only the pages that matter. */
record EarlierCopies(BackupManifests manifests, Optional<BackupManifest> base) {
  private static final Logger log = LoggerFactory.getLogger(EarlierCopies.class);

  /** Those of some pages, each once, and with the key and digest of any earlier copy. */
  List<BackupFile> filesOf(List<BackupManifest> pages) {
    var byPath = new LinkedHashMap<String, BackupFile>();
    pages.forEach(page -> page.getFilesList().forEach(it -> byPath.put(it.getPath(), it)));
    KeyRange first = pages.getFirst().getPartsList().getFirst().getRange();
    KeyRange last = pages.getLast().getPartsList().getLast().getRange();
    RowKeyRange range = StateWire.range(first).spanning(StateWire.range(last));
    base.ifPresent(it -> take(it, byPath));
    for (BackupPage page : base.map(BackupManifest::getPagesList).orElse(List.of())) {
      if (StateWire.range(page.getRange()).clippedTo(range).isPresent()) {
        try {
          take(manifests.page(page), byPath);
        } catch (BackupException | IOException e) {
          log.warn("The files of a page of the last backup are copied again: {}", e.toString());
        }
      }
    }
    return List.copyOf(byPath.values());
  }

  private static void take(BackupManifest earlier, Map<String, BackupFile> byPath) {
    for (BackupFile file : earlier.getFilesList()) {
      byPath.computeIfPresent(
          file.getPath(), (_, own) -> file.toBuilder().setBytes(own.getBytes()).build());
    }
  }
}
