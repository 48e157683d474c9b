package io.refloat.backup;

import com.google.common.hash.Hashing;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.backup.BackupPage;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Reads and writes the manifests of a place. That of a large backup only names pages, which lie
 * among its files. Each page has some neighbouring parts and all of their files, so it can be used
 * by itself. A manifest with no pages is its own only one. Thread-safe.
 */
public final class BackupManifests {
  /** Once parsed, a manifest takes several times its size. */
  private static final long MOST_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 6, 1 << 30);

  /** A build that knows no pages takes this for damage, and not their files for garbage. */
  private static final BackupFile BAR_TO_OLDER_BUILDS =
      BackupFile.newBuilder().setKey("in pages, since cluster version 13").build();

  private final CheckedObjects objects;
  private final Workers workers;

  BackupManifests(CheckedObjects objects, Workers workers) {
    this.objects = objects;
    this.workers = workers;
  }

  public BackupManifest page(BackupPage page) throws IOException {
    return checked(page.getKey(), read(page.getKey()));
  }

  /**
   * The name under which an attempt stores the page with just these parts, of which it has some.
   */
  public static BackupPage nameOf(BackupId id, List<StoredSnapshotPart> parts) {
    byte[] bytes = BackupManifest.newBuilder().addAllParts(parts).build().toByteArray();
    return BackupPage.newBuilder()
        .setKey(id.fileKey(Hashing.sha256().hashBytes(bytes).toString()))
        .setRange(
            parts.getFirst().getRange().toBuilder().setEnd(parts.getLast().getRange().getEnd()))
        .build();
  }

  public boolean has(BackupPage page) throws IOException {
    return objects.store().size(page.getKey()).isPresent();
  }

  /** For a page whose files have all been copied. The first to be stored stays. */
  public void store(BackupPage name, BackupManifest page) throws IOException {
    objects.writeMessage(name.getKey(), page);
  }

  BackupManifest of(BackupId id) throws IOException {
    BackupManifest stored = read(id.manifestKey());
    boolean isBarred = stored.getFilesList().equals(List.of(BAR_TO_OLDER_BUILDS));
    if (stored.getPagesCount() > 0 && (!isBarred || stored.getPartsCount() > 0)) {
      throw new BackupException(id.manifestKey() + " is damaged: it has both pages and files");
    }
    return checked(
        id.manifestKey(),
        stored.getPagesCount() > 0 ? stored.toBuilder().clearFiles().build() : stored);
  }

  static void requireReadable(BackupManifest manifest) {
    if (manifest.getSerializedSize() > MOST_BYTES) {
      throw new BackupException(
          "the coordinator could not restore so many shards and files; give it a larger heap");
    }
  }

  void store(BackupId id, BackupManifest manifest) throws IOException {
    objects.writeMessage(
        id.manifestKey(),
        manifest.getPagesCount() > 0
            ? manifest.toBuilder().addFiles(BAR_TO_OLDER_BUILDS).build()
            : manifest);
  }

  /** Is given the files of one page after another, or of several at once. */
  interface FilesVisitor {
    void visit(List<BackupFile> files) throws IOException;
  }

  void forEachPage(BackupManifest manifest, FilesVisitor visitor) throws IOException {
    visitor.visit(manifest.getFilesList());
    workers.map(
        manifest.getPagesList(),
        name -> {
          visitor.visit(page(name).getFilesList());
          return name;
        });
  }

  /**
   * Fails unless the place has every page and file, with its size. A server's word is not enough,
   * since it may have written to some other place.
   */
  void requirePresent(BackupManifest manifest) throws IOException {
    Set<String> folders = new ConcurrentSkipListSet<>();
    forEachPage(manifest, files -> files.forEach(it -> folders.add(folderOf(it.getKey()))));
    var listed = new PathDigests();
    workers.map(
        List.copyOf(folders),
        folder -> {
          objects.store().scan(folder, (key, bytes) -> listed.add(key + " " + bytes));
          return folder;
        });
    forEachPage(
        manifest,
        files -> {
          for (BackupFile it : files) {
            if (!listed.contains(
                it.getKey() + " " + (it.getBytes() + CheckedObjects.CHECKSUM_BYTES))) {
              objects.requireSize(it.getKey(), it.getBytes());
            }
          }
        });
  }

  private static String folderOf(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  private BackupManifest read(String key) throws IOException {
    return objects.readMessage(key, BackupManifest.parser(), MOST_BYTES);
  }

  private static BackupManifest checked(String key, BackupManifest manifest) {
    if (!manifest.getFilesList().stream().map(BackupFile::getKey).allMatch(BackupId::isFile)
        || !manifest.getPagesList().stream().map(BackupPage::getKey).allMatch(BackupId::isFile)) {
      throw new BackupException(key + " is damaged: it names a foreign file");
    }
    return manifest;
  }
}
