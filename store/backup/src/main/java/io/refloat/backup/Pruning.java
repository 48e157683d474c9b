package io.refloat.backup;

import com.google.common.collect.Lists;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One deletion of the files that no backup needs. It takes no lock, and eight bytes of memory for
 * each file that is needed. See journal/decisions/backup-schedules.md for why it is safe beside
 * backups that are running.
 */
final class Pruning {
  private static final int FILES_PER_DELETION = 200;
  private static final int FILES_AT_ONCE = 16 * FILES_PER_DELETION;

  private final BackupRepository repository;
  private final ObjectStore store;
  private final Workers workers;

  /** The attempts whose files may go. Each had stored its header before the backups were listed. */
  private final Set<String> writers = new HashSet<>();

  private final Set<BackupId> counted = new HashSet<>();
  private final Set<BackupId> finished = new HashSet<>();
  private final PathDigests needed = new PathDigests();
  private final List<String> unused = new ArrayList<>();

  /** Some file, by which to see that the place is there. */
  private String sample = "";

  private int deleted;

  Pruning(BackupRepository repository, Workers workers) {
    this.repository = repository;
    this.store = repository.objects().store();
    this.workers = workers;
  }

  /** Returns how many files it has deleted. */
  int run() throws IOException {
    store.scan(BackupId.FILES, (key, _) -> note(key));
    // One that begins amid a listing may share the files of one that is deleted amid it. And a
    // place that is away looks empty, so it must be seen to be there between two listings.
    spareFilesOfFurtherBackups();
    do {
      requireStillThere();
    } while (spareFilesOfFurtherBackups());
    store.scan(BackupId.FILES, (key, _) -> judge(key));
    deleteUnused();
    return deleted;
  }

  private void note(String key) {
    if (BackupId.isFileOrDraft(key)) {
      writers.add(BackupId.writerOf(key));
      sample = BackupId.isFile(sample) ? sample : key; // a draft may be given its name
    }
  }

  /** Says whether the place lists any backup that had not been counted. */
  private boolean spareFilesOfFurtherBackups() throws IOException {
    List<BackupId> all = repository.attempts();
    var unfinished = new ArrayList<BackupId>();
    for (BackupId id : all) {
      if (counted.contains(id)) {
        continue;
      }
      if (repository.isFinished(id)) {
        spareFilesOf(id);
      } else if (!hasLostItsName(id, all)) {
        unfinished.add(id);
      }
    }
    for (BackupId id : unfinished) {
      if (!isBaseSpared(id)) {
        throw new BackupException(
            "no file can be deleted while backup '%s' is unfinished: wait for it or delete it, and prune again"
                .formatted(id.name()));
      }
      writers.remove(id.attempt());
    }
    return counted.addAll(all);
  }

  private void spareFilesOf(BackupId id) throws IOException {
    BackupManifest manifest = repository.manifest(id);
    manifest.getPagesList().forEach(it -> needed.add(it.getKey()));
    repository.manifests().forEachPage(manifest, all -> all.forEach(it -> needed.add(it.getKey())));
    finished.add(id);
  }

  /** Whether an unfinished backup can need only its own files, and some that are spared. */
  private boolean isBaseSpared(BackupId id) throws IOException {
    BackupHeader header;
    try {
      header = repository.header(id);
    } catch (BackupException _) {
      return false;
    }
    if (!header.hasBase() || header.getBase().isEmpty()) {
      return header.hasBase();
    }
    BackupId base = BackupId.ofBase(header.getBase()).orElse(null);
    if (base != null && !finished.contains(base) && repository.isFinished(base)) {
      spareFilesOf(base); // which has finished since it was counted
    }
    return finished.contains(base);
  }

  /** Such an attempt has not passed {@link BackupRepository#begin}, and never will. */
  private boolean hasLostItsName(BackupId id, List<BackupId> all) throws IOException {
    for (BackupId other : all) {
      if (!other.equals(id) && other.name().equals(id.name()) && repository.isFinished(other)) {
        return true;
      }
    }
    return false;
  }

  private void requireStillThere() throws IOException {
    if (!sample.isEmpty() && store.size(sample).isEmpty()) {
      throw new BackupException(
          "a file has vanished, so the place is away or somebody else is pruning it: prune again");
    }
  }

  private void judge(String key) throws IOException {
    if (BackupId.isFileOrDraft(key)
        && writers.contains(BackupId.writerOf(key))
        && !needed.contains(key)) {
      unused.add(key);
      if (unused.size() == FILES_AT_ONCE) {
        deleteUnused();
      }
    }
  }

  private void deleteUnused() throws IOException {
    if (deleted == 0 && !unused.isEmpty()) {
      repository.requireWhollyIndexed(counted);
    }
    workers.map(
        Lists.partition(unused, FILES_PER_DELETION),
        keys -> {
          workers.pace().accept(1e9 * keys.size() / store.deletionsPerSecond());
          store.deleteAll(keys);
          return keys;
        });
    deleted += unused.size();
    unused.clear();
  }
}
