package io.refloat.backup;

import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The backups in one place. Each is a header, then its files, and last a manifest, which may also
 * name the files of earlier ones. Any number of clusters and commands may use it at once, with no
 * lock: a backup stores its header before it reads another's manifest, and {@link #prune} deletes
 * nothing while a header lacks its manifest. Thread-safe.
 */
public final class BackupRepository implements Closeable {
  /** What a listing can tell. Only {@link #verify} reads the manifest and the files. */
  public enum State {
    COMPLETE,
    UNFINISHED,
    DAMAGED
  }

  /** A backup in a listing. The header of a damaged one is empty. */
  public record Entry(BackupId id, State state, BackupHeader header) {}

  private final ObjectStore store;
  private final CheckedObjects objects;

  public BackupRepository(ObjectStore store) {
    this.store = store;
    objects = new CheckedObjects(store);
  }

  /** Oldest first. */
  public List<Entry> list() throws IOException {
    var keys = new HashSet<>(store.list(BackupId.BACKUPS));
    var entries = new ArrayList<Entry>();
    for (BackupId id : begunAmong(keys)) {
      try {
        BackupHeader header = objects.readMessage(id.headerKey(), BackupHeader.parser());
        boolean finished = keys.contains(id.manifestKey());
        entries.add(new Entry(id, finished ? State.COMPLETE : State.UNFINISHED, header));
      } catch (BackupException _) {
        entries.add(new Entry(id, State.DAMAGED, BackupHeader.getDefaultInstance()));
      }
    }
    entries.sort(Comparator.comparingLong(it -> it.header().getTakenMicros()));
    return entries;
  }

  /** Fails with a {@link BackupException} unless the backup of that name is complete. */
  public Entry find(String name) throws IOException {
    Entry best =
        list().stream()
            .filter(it -> it.id().name().equals(name))
            .min(Comparator.comparing(Entry::state))
            .orElseThrow(() -> unknown(name));
    return switch (best.state()) {
      case COMPLETE -> best;
      case UNFINISHED -> throw new BackupException("backup '" + name + "' is unfinished");
      case DAMAGED -> throw new BackupException(best.id().headerKey() + " is damaged");
    };
  }

  public BackupManifest manifest(BackupId id) throws IOException {
    BackupManifest manifest = objects.readMessage(id.manifestKey(), BackupManifest.parser());
    if (!manifest.getFilesList().stream().map(BackupFile::getKey).allMatch(BackupId::isFile)) {
      throw new BackupException(id.manifestKey() + " is damaged: it names a foreign file");
    }
    return manifest;
  }

  /** Reads all of a backup, and tells {@code progress} of each piece's size. Returns its faults. */
  public List<String> verify(BackupId id, LongConsumer progress) throws IOException {
    var faults = new ArrayList<String>();
    for (BackupFile file : manifest(id).getFilesList()) {
      try {
        objects.read(file.getKey(), file.getBytes(), (_, _, length) -> progress.accept(length));
      } catch (BackupException e) {
        faults.add(String.valueOf(e.getMessage()));
      }
    }
    return faults;
  }

  /** Takes a name. Of two attempts that race for it, neither may get it. Idempotent. */
  public void begin(BackupId id, BackupHeader header) throws IOException {
    requireNoRival(id);
    objects.writeMessage(id.headerKey(), header);
    requireNoRival(id);
  }

  /** The latest sound backup of the same table, whose files one that has begun may share. */
  public Optional<BackupManifest> latestLike(BackupHeader header) throws IOException {
    for (Entry entry : list().reversed()) {
      if (entry.state() == State.COMPLETE
          && entry.header().getClusterId() == header.getClusterId()
          && entry.header().getTable().equals(header.getTable())) {
        try {
          return Optional.of(manifest(entry.id()));
        } catch (BackupException _) {
          // Damaged or just deleted. An older one saves less, but is as safe.
        }
      }
    }
    return Optional.empty();
  }

  public void finish(BackupId id, BackupManifest manifest) throws IOException {
    requireBegun(id);
    objects.writeMessage(id.manifestKey(), manifest);
    requireBegun(id);
  }

  /** Deletes a backup, finished or not. Its files stay until {@link #prune}. */
  public void delete(String name) throws IOException {
    List<BackupId> attempts = begun().stream().filter(it -> it.name().equals(name)).toList();
    if (attempts.isEmpty()) {
      throw unknown(name);
    }
    for (BackupId id : attempts) {
      discard(id);
    }
  }

  /** The same for one attempt, which need not have begun. */
  public void discard(BackupId id) throws IOException {
    store.delete(id.headerKey());
    store.delete(id.manifestKey());
  }

  /** Deletes the files that no backup needs, and returns how many there were. */
  public int prune() throws IOException {
    // Listed first, so that none belongs to a backup that begins later.
    var unused = new HashSet<>(store.list(BackupId.FILES));
    unused.removeIf(key -> !BackupId.isFileOrDraft(key));
    // One that begins amid a listing may share the files of one that is deleted amid it.
    var counted = new HashSet<BackupId>();
    List<BackupId> fresh = begun();
    do {
      for (BackupId id : fresh) {
        requireFinished(id);
        manifest(id).getFilesList().forEach(file -> unused.remove(file.getKey()));
        counted.add(id);
      }
      fresh = begun().stream().filter(id -> !counted.contains(id)).toList();
    } while (!fresh.isEmpty());
    for (String key : unused) {
      store.delete(key);
    }
    return unused.size();
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  CheckedObjects objects() {
    return objects;
  }

  /** Also finds a folder that is not shared, over whose machines the files would be scattered. */
  void requireBegun(BackupId id) throws IOException {
    if (store.size(id.headerKey()).isEmpty()) {
      throw new BackupException(
          "backup '%s' is not there: it has been deleted, or not every server and coordinator sees the same place"
              .formatted(id.name()));
    }
  }

  private void requireFinished(BackupId id) throws IOException {
    if (store.size(id.manifestKey()).isEmpty()) {
      throw new BackupException(
          "no file can be deleted while backup '%s' is unfinished: wait for it or delete it, and prune again"
              .formatted(id.name()));
    }
  }

  private void requireNoRival(BackupId id) throws IOException {
    if (!begunAmong(new HashSet<>(store.list(id.folder()))).stream().allMatch(id::equals)) {
      throw new BackupException("backup '" + id.name() + "' already exists there");
    }
  }

  private List<BackupId> begun() throws IOException {
    return begunAmong(new HashSet<>(store.list(BackupId.BACKUPS)));
  }

  private static List<BackupId> begunAmong(Set<String> keys) {
    return keys.stream().sorted().map(BackupId::ofHeader).flatMap(Optional::stream).toList();
  }

  private static BackupException unknown(String name) {
    return new BackupException("there is no backup '" + name + "' there");
  }
}
