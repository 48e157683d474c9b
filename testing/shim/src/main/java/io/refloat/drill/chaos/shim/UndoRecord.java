package io.refloat.drill.chaos.shim;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What disk.c has noted of a node's writes and syncs: a file {@code record}, and a hard link to
 * each file that was written, named for its inode. Only contents are taken back. A file's making,
 * renaming or deletion counts as durable at once.
 */
record UndoRecord(Path folder) {
  private static final int ENTRY_BYTES = 6 * Long.BYTES;
  private static final long SYNC = 1;

  /** A write or a truncation, with the bytes that stood at {@code offset} before it. */
  private record Change(long beganNanos, long oldSize, long offset, ByteBuffer old) {}

  static UndoRecord of(Path home, long generation) {
    return new UndoRecord(home.resolve("undo").resolve(Long.toString(generation)));
  }

  void create() throws IOException {
    delete();
    Files.createFile(Files.createDirectories(folder).resolve("record"));
  }

  void delete() throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Returns how many changes it took back. */
  int undoUnsynced(RandomGenerator random) throws IOException {
    int undone = 0;
    for (Map.Entry<Long, List<Change>> unsynced : unsyncedByInode().entrySet()) {
      if (!unsynced.getValue().isEmpty()) {
        Path link = folder.resolve(unsynced.getKey().toString());
        try (var file = FileChannel.open(link, StandardOpenOption.WRITE)) {
          undone += undo(file, unsynced.getValue(), random);
        }
      }
    }
    return undone;
  }

  /**
   * Half of the time all is lost. Otherwise the first changes may have reached the disk, and the
   * file ends in a part of the next, or in zeros where its size got there before its bytes.
   */
  private static int undo(FileChannel file, List<Change> changes, RandomGenerator random)
      throws IOException {
    boolean cleanly = random.nextBoolean();
    List<Change> lost =
        changes.subList(cleanly ? 0 : random.nextInt(changes.size()), changes.size());
    long written = file.size();
    for (Change change : lost.reversed()) {
      file.write(change.old(), change.offset());
    }
    long size = lost.getFirst().oldSize();
    if (cleanly || written <= size) {
      file.truncate(size);
    } else if (random.nextBoolean()) {
      file.truncate(random.nextLong(size, written));
    } else {
      file.truncate(size).write(ByteBuffer.allocate(1), written - 1);
    }
    return lost.size();
  }

  /** The last entry may be torn, if the node was killed while it was being added. */
  private Map<Long, List<Change>> unsyncedByInode() throws IOException {
    var record =
        ByteBuffer.wrap(Files.readAllBytes(folder.resolve("record")))
            .order(ByteOrder.nativeOrder());
    var unsynced = new LinkedHashMap<Long, List<Change>>();
    while (record.remaining() >= ENTRY_BYTES) {
      long kind = record.getLong();
      List<Change> changes = unsynced.computeIfAbsent(record.getLong(), _ -> new ArrayList<>());
      long beganNanos = record.getLong();
      long oldSize = record.getLong();
      long offset = record.getLong();
      int oldBytes = Math.toIntExact(record.getLong());
      if (oldBytes > record.remaining()) {
        break;
      }
      if (kind == SYNC) {
        changes.removeIf(change -> change.beganNanos() <= beganNanos);
      } else {
        changes.add(
            new Change(beganNanos, oldSize, offset, record.slice(record.position(), oldBytes)));
        record.position(record.position() + oldBytes);
      }
    }
    return unsynced;
  }
}
