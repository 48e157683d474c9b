package io.refloat.backup;

import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The backups in one place. Each is a header and an entry in the index, then its files, and last a
 * manifest, which may also name the files of earlier ones. A backup exists until all three records
 * of it are gone. Any number of clusters and commands may use a place at once, with no lock: a
 * backup stores its header before it reads another's manifest, and {@link #prune} deletes nothing
 * while a backup lacks its manifest. Thread-safe.
 */
public final class BackupRepository implements Closeable {
  /** What a listing can tell. Only {@link #verify} reads the manifest and the files. */
  public enum State {
    COMPLETE,
    UNFINISHED,
    UNREADABLE,
    DAMAGED
  }

  private static final long MOST_HEADER_BYTES = 64 << 10;

  /** Once parsed, a manifest takes several times its size. */
  private static final long MOST_MANIFEST_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 6, 1 << 30);

  /** A backup in a listing. The header of a damaged or unreadable one is empty. */
  public record Entry(BackupId id, State state, BackupHeader header) {}

  private final ObjectStore store;
  private final CheckedObjects objects;
  private final BackupIndex index;

  public BackupRepository(ObjectStore store) {
    this.store = store;
    objects = new CheckedObjects(store);
    index = new BackupIndex(objects);
  }

  /** Oldest first. */
  public List<Entry> list() throws IOException {
    Set<String> keys = records();
    var entries = new ArrayList<Entry>();
    for (BackupId id : attemptsAmong(keys)) {
      try {
        entries.add(entry(id, keys));
      } catch (IOException _) {
        entries.add(new Entry(id, State.UNREADABLE, BackupHeader.getDefaultInstance()));
      }
    }
    entries.sort(Comparator.comparingLong(it -> it.header().getTakenMicros()));
    return entries;
  }

  /** Fails with a {@link BackupException} unless the backup of that name is complete. */
  public Entry find(String name) throws IOException {
    var refusal = unknown(name);
    for (BackupId id : attemptsAt(name)) {
      try {
        BackupHeader header = header(id);
        if (isFinished(id)) {
          return new Entry(id, State.COMPLETE, header);
        }
        refusal = new BackupException("backup '" + name + "' is unfinished");
      } catch (BackupException e) {
        refusal = e;
      }
    }
    throw refusal;
  }

  public boolean isFinished(BackupId id) throws IOException {
    return store.size(id.manifestKey()).isPresent();
  }

  public BackupManifest manifest(BackupId id) throws IOException {
    BackupManifest manifest =
        objects.readMessage(id.manifestKey(), BackupManifest.parser(), MOST_MANIFEST_BYTES);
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
      } catch (IOException e) {
        requireBegun(id); // a place that is away is not a fault of each file
        faults.add(file.getKey() + " cannot be read: " + BackupException.describe(e));
      }
    }
    return faults;
  }

  /** Takes a name. Of two attempts that race for it, neither may get it. Idempotent. */
  public void begin(BackupId id, BackupHeader header) throws IOException {
    store.prepare();
    clearLeftovers();
    requireNoRival(id, attemptsAt(id.name()));
    markIfPlainlyIndexed();
    objects.writeMessage(id.headerKey(), header);
    index.enter(id);
    List<BackupId> listed = attemptsAt(id.name());
    requireNoRival(id, listed);
    if (!listed.contains(id)) {
      throw new BackupException(
          "the listings of that place do not show " + id.headerKey() + ", which was just stored");
    }
  }

  /** The latest sound backup of the same table, whose files one that has begun may share. */
  public Optional<BackupManifest> latestLike(BackupHeader header) throws IOException {
    for (Entry entry : list().reversed()) {
      if (entry.state() == State.COMPLETE
          && entry.header().getClusterId() == header.getClusterId()
          && entry.header().getTable().equals(header.getTable())) {
        try {
          return Optional.of(manifest(entry.id()));
        } catch (BackupException | IOException _) {
          // Damaged, archived or just deleted. An older one saves less, but is as safe.
        }
      }
    }
    return Optional.empty();
  }

  /** Completes a backup whose files are all there, unless another manifest has done so. */
  public void finish(BackupId id, BackupManifest manifest) throws IOException {
    if (manifest.getSerializedSize() > MOST_MANIFEST_BYTES) {
      throw new BackupException(
          "the coordinator could not restore so many shards and files; give it a larger heap");
    }
    requireBegun(id);
    requirePresent(manifest.getFilesList());
    objects.writeMessage(id.manifestKey(), manifest);
    requireBegun(id);
    if (!isFinished(id)) {
      throw new IOException(id.manifestKey() + " was stored, but is not there");
    }
  }

  /** Deletes a backup, finished or not. Its files stay until {@link #prune}. */
  public void delete(String name) throws IOException {
    List<BackupId> attempts = attemptsAt(name);
    if (attempts.isEmpty()) {
      throw unknown(name);
    }
    markIfPlainlyIndexed(); // while these headers can still show it
    for (BackupId id : attempts) {
      discard(id);
    }
  }

  /** The same for one attempt, which need not have begun. Says whether it was there. */
  public boolean discard(BackupId id) throws IOException {
    boolean wasThere = store.size(id.headerKey()).isPresent();
    store.delete(id.manifestKey());
    store.delete(id.headerKey());
    store.delete(id.indexKey()); // last, since it says whose the others are
    return wasThere;
  }

  /** Deletes the files that no backup needs, and returns how many there were. */
  public int prune() throws IOException {
    clearLeftovers();

    // Listed first, so that none belongs to a backup that begins later.
    Set<String> unused = stored(BackupId::isFileOrDraft);
    // One that begins amid a listing may share the files of one that is deleted amid it. And a
    // place that is away looks empty, so it must be seen to be there between two listings.
    var counted = new HashSet<BackupId>();
    spareFilesOfFurtherBackups(counted, unused);
    do {
      requireStillThere(unused);
    } while (spareFilesOfFurtherBackups(counted, unused));
    if (!unused.isEmpty()) {
      requireWhollyIndexed(counted);
    }
    for (String key : unused) {
      store.delete(key);
    }
    return unused.size();
  }

  /**
   * Enters every backup in the index, and takes the caller's word that none is mislaid just now.
   * Returns how many there are.
   */
  public int adopt() throws IOException {
    List<BackupId> all = attemptsAmong(records());
    for (BackupId id : all) {
      if (!index.has(id)) {
        index.add(id);
        if (!isFinished(id) && store.size(id.headerKey()).isEmpty()) {
          store.delete(id.indexKey()); // its deletion may have ended before the entry came
        }
      }
    }
    index.mark();
    return all.size();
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

  BackupHeader header(BackupId id) throws IOException {
    return objects.readMessage(id.headerKey(), BackupHeader.parser(), MOST_HEADER_BYTES);
  }

  private Entry entry(BackupId id, Set<String> listed) throws IOException {
    try {
      boolean finished = listed.contains(id.manifestKey()) || isFinished(id);
      return new Entry(id, finished ? State.COMPLETE : State.UNFINISHED, header(id));
    } catch (BackupException _) {
      return new Entry(id, State.DAMAGED, BackupHeader.getDefaultInstance());
    }
  }

  private void markIfPlainlyIndexed() throws IOException {
    if (!index.isMarked() && isPlainlyIndexed()) {
      index.mark();
    }
  }

  /**
   * Whether the place itself shows that no backup without an entry can need any of its files. Such
   * a backup has only files that were written before the index existed.
   */
  private boolean isPlainlyIndexed() throws IOException {
    Set<String> files = stored(BackupId::isFileOrDraft);
    var writers = new HashSet<String>();
    for (Entry backup : list()) {
      if (backup.header().getClusterVersion() < BackupIndex.SINCE_VERSION) {
        return false;
      }
      writers.add(backup.id().attempt());
    }
    return files.stream().map(BackupId::writerOf).allMatch(writers::contains);
  }

  private void requireWhollyIndexed(Set<BackupId> listed) throws IOException {
    boolean isIndexed = index.isMarked() || isPlainlyIndexed();
    for (BackupId id : listed) {
      isIndexed &= index.has(id) || !isFinished(id); // an old cluster may have come since the mark
    }
    if (!isIndexed) {
      throw new BackupException(
          "no file can be deleted, since that place may have backups that are not in its index:"
              + " see that 'refloat backup list' shows all that you need, run 'refloat backup adopt'"
              + " once, and prune again");
    }
  }

  /** A server's word is not enough, since it may have written to some other place. */
  private void requirePresent(List<BackupFile> files) throws IOException {
    Map<String, List<BackupFile>> byFolder =
        files.stream()
            .collect(
                Collectors.groupingBy(
                    it -> it.getKey().substring(0, it.getKey().lastIndexOf('/') + 1)));
    for (var folder : byFolder.entrySet()) {
      Map<String, Long> sizes = store.list(folder.getKey());
      for (BackupFile file : folder.getValue()) {
        if (sizes.getOrDefault(file.getKey(), 0L)
            != file.getBytes() + CheckedObjects.CHECKSUM_BYTES) {
          objects.requireSize(file.getKey(), file.getBytes());
        }
      }
    }
  }

  private Set<String> stored(Predicate<String> kind) throws IOException {
    return store.list(BackupId.FILES).keySet().stream()
        .filter(kind)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * A build of before version 9 deletes all of a backup but its entry in the index. Such an entry
   * may also be of one whose records are mislaid, and any file could be that one's, even if another
   * manifest names it. So it goes only from a place that has no files.
   */
  private void clearLeftovers() throws IOException {
    Set<String> keys = records();
    var bare = new ArrayList<BackupId>();
    for (BackupId id : attemptsAmong(keys)) {
      if (!keys.contains(id.headerKey())
          && store.size(id.headerKey()).isEmpty()
          && !isFinished(id)) {
        bare.add(id);
      }
    }
    if (!bare.isEmpty() && stored(BackupId::isFile).isEmpty()) {
      for (BackupId id : bare) {
        store.delete(id.indexKey());
      }
    }
  }

  /** Says whether the place lists any backup that had not been counted. */
  private boolean spareFilesOfFurtherBackups(Set<BackupId> counted, Set<String> unused)
      throws IOException {
    List<BackupId> all = attemptsAmong(records());
    for (BackupId id : all) {
      if (counted.contains(id)) {
        continue;
      }
      if (isFinished(id)) {
        manifest(id).getFilesList().forEach(file -> unused.remove(file.getKey()));
      } else if (!hasLostItsName(id, all)) {
        throw new BackupException(
            "no file can be deleted while backup '%s' is unfinished: wait for it or delete it, and prune again"
                .formatted(id.name()));
      }
    }
    return counted.addAll(all);
  }

  /** Such an attempt has not passed {@link #begin}, and never will. */
  private boolean hasLostItsName(BackupId id, List<BackupId> all) throws IOException {
    for (BackupId other : all) {
      if (!other.equals(id) && other.name().equals(id.name()) && isFinished(other)) {
        return true;
      }
    }
    return false;
  }

  private void requireStillThere(Set<String> listed) throws IOException {
    if (!listed.isEmpty() && store.size(listed.iterator().next()).isEmpty()) {
      throw new BackupException(
          "a file has vanished, so the place is away or somebody else is pruning it: prune again");
    }
  }

  private static void requireNoRival(BackupId id, List<BackupId> namesakes) {
    if (!namesakes.stream().allMatch(id::equals)) {
      throw new BackupException("backup '" + id.name() + "' already exists there");
    }
  }

  private List<BackupId> attemptsAt(String name) throws IOException {
    return attemptsAmong(records()).stream().filter(it -> it.name().equals(name)).toList();
  }

  private Set<String> records() throws IOException {
    var keys = new HashSet<>(store.list(BackupId.BACKUPS).keySet());
    keys.addAll(store.list(BackupId.INDEX).keySet());
    return keys;
  }

  /** The index has the true name. A place that ignores case may list a namesake's folder. */
  private static List<BackupId> attemptsAmong(Set<String> keys) {
    var byAttempt = new LinkedHashMap<String, BackupId>();
    keys.stream()
        .sorted()
        .map(BackupId::of)
        .flatMap(Optional::stream)
        .forEach(
            id ->
                byAttempt.merge(
                    id.attempt() + id.name().toLowerCase(Locale.ROOT),
                    id,
                    (first, next) -> keys.contains(first.indexKey()) ? first : next));
    return List.copyOf(byAttempt.values());
  }

  private static BackupException unknown(String name) {
    return new BackupException("there is no backup '" + name + "' there");
  }
}
