package io.refloat.server.recovery;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.refloat.protocol.StorageLayout;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Groups of edits that an heir has no memory for, put aside in a file for each piece of the log.
 * There one shard's can be read without the others'. It is only a cache: what cannot be written or
 * read here is fetched from the log again. For any thread.
 */
final class SpilledEdits {
  private static final Logger log = LoggerFactory.getLogger(SpilledEdits.class);

  /** Small groups that lie together are read together, up to this. */
  private static final int READ_BYTES = 1 << 20;

  private final RecoveryContext heir;
  private final Map<WalPiece, Spill> spills = new ConcurrentSkipListMap<>();

  /** A piece's whole groups, a few at a time and by ascending epoch. None at the end. */
  interface Groups {
    List<EditGroup> next() throws InterruptedException;
  }

  private record Place(long epoch, long edits, long offset, int bytes) {
    long end() {
      return offset + bytes;
    }
  }

  private record Spill(StoragePath path, FileReader file, Map<Long, Place> byEpoch) {}

  SpilledEdits(RecoveryContext heir) {
    this.heir = heir;
  }

  /** Whether so much would leave most of storage's room to the flushes. It may block. */
  boolean hasRoomFor(long bytes) {
    try {
      return !heir.storage().space().isFull() && heir.storage().measureRoom() / 4 > bytes;
    } catch (StorageException _) {
      return false;
    }
  }

  /** False if storage would not take them. */
  boolean write(WalPiece piece, Groups groups) throws InterruptedException {
    long number = heir.lifetime().environment().random().nextLong();
    var path = new StoragePath(StorageLayout.spillFile(heir.incarnation(), number));
    var places = new HashMap<Long, Place>();
    try (FileWriter writer = heir.storage().createFile(path)) {
      long offset = 0;
      for (List<EditGroup> some = groups.next(); !some.isEmpty(); some = groups.next()) {
        for (EditGroup group : some.stream().sorted(comparingLong(EditGroup::epoch)).toList()) {
          int bytes = Math.toIntExact(group.bytes());
          places.put(group.epoch(), new Place(group.epoch(), group.edits(), offset, bytes));
          group.content().forEach(chunk -> writer.write(chunk.duplicate()));
          heir.counters().recoveryBytes().add(bytes);
          offset += bytes;
        }
      }
      spills.put(piece, new Spill(path, heir.storage().openFile(path, writer.commit()), places));
      return true;
    } catch (StorageException e) {
      log.warn("Could not put edits aside, so a dead log will be read again: {}", e.toString());
      return false;
    }
  }

  /** The groups of all these epochs, each in one buffer; or empty if the log must give them. */
  Optional<List<EditGroup>> read(WalPiece piece, Set<Long> epochs) {
    Spill spill = spills.get(piece);
    if (spill == null || !spill.byEpoch().keySet().containsAll(epochs)) {
      return Optional.empty();
    }
    List<Place> places =
        epochs.stream()
            .map(it -> requireNonNull(spill.byEpoch().get(it)))
            .sorted(comparingLong(Place::offset))
            .toList();
    try {
      return Optional.of(read(spill.file(), places));
    } catch (StorageException e) {
      log.warn("Could not read {}, so a dead log is read again: {}", spill.path(), e.toString());
      return Optional.empty();
    }
  }

  private static List<EditGroup> read(FileReader file, List<Place> places) {
    var groups = new ArrayList<EditGroup>();
    while (groups.size() < places.size()) {
      int from = groups.size();
      long start = places.get(from).offset();
      int to = from + 1;
      while (to < places.size() && places.get(to).end() - start <= READ_BYTES) {
        to++;
      }
      ByteBuffer all = file.read(start, Math.toIntExact(places.get(to - 1).end() - start)).slice();
      for (Place place : places.subList(from, to)) {
        ByteBuffer own = all.slice(Math.toIntExact(place.offset() - start), place.bytes());
        groups.add(
            new EditGroup(place.epoch(), place.edits(), place.bytes(), List.of(own)).joined());
      }
    }
    return groups;
  }

  /** Never blocks. What is left behind is swept once this incarnation is over. */
  void discard() {
    List<Spill> all = List.copyOf(spills.values());
    spills.clear();
    if (!all.isEmpty()) {
      heir.lifetime().start("discard-spills", () -> all.forEach(this::delete));
    }
  }

  private void delete(Spill spill) {
    try {
      heir.storage().delete(spill.path());
    } catch (StorageException e) {
      log.warn("Could not delete {}: {}", spill.path(), e.toString());
    }
  }
}
