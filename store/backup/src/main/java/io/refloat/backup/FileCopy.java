package io.refloat.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Copies single files between shared storage and one backup. Thread-safe.
 *
 * @param pace is told the size of each piece, and returns when it may be copied
 */
record FileCopy(SharedStorage storage, BackupRepository repository, BackupId id, IntConsumer pace) {
  /** Covers a sorted file's footer, and the end of what that describes. */
  private static final int FINGERPRINT_BYTES = 16 << 10;

  BackupFile backUp(BackupFile file) throws IOException {
    FileReader reader = storage.openFile(new StoragePath(file.getPath()));
    BackupFile.Builder copied = file.toBuilder().setBytes(reader.length());
    String fingerprint = fingerprint(file.getPath(), reader);
    if (file.getKey().contains(fingerprint) && canShare(file.getKey(), reader.length())) {
      return copied.build();
    }
    String key = id.fileKey(fingerprint) + ObjectChecksum.BY_PIECES;
    if (!isSound(key, reader.length())) {
      repository.requireBegun(id);
      repository.objects().write(key, sink -> readAll(reader, paced(sink)));
    }
    return copied.setKey(key).build();
  }

  BackupFile restore(BackupFile file) throws IOException {
    var path = new StoragePath(file.getPath());
    if (!storage.list(path.name(), "", 1).contains(path)) {
      try (FileWriter writer = storage.createFile(path)) {
        CheckedObjects.Sink sink =
            (bytes, from, length) -> {
              requireRoom();
              writer.write(ByteBuffer.wrap(bytes, from, length));
            };
        repository.objects().read(file.getKey(), file.getBytes(), paced(sink));
        writer.commit();
      }
    }
    return file;
  }

  private void requireRoom() {
    if (storage.space().isFull()) {
      throw new BackupException("storage is full: " + storage.space().detail());
    }
  }

  /** A bucket's rule would remove an earlier backup's file before this backup's own. */
  private boolean canShare(String key, long bytes) throws IOException {
    return !repository.objects().store().expires(key) && isSound(key, bytes);
  }

  private boolean isSound(String key, long bytes) {
    try {
      repository.objects().read(key, bytes, paced((_, _, _) -> {}));
      return true;
    } catch (BackupException | IOException _) {
      return false; // to copy it again is right whatever the cause
    }
  }

  /** A path is not enough: a cluster that was put back from copies of its disks uses it again. */
  private static String fingerprint(String path, FileReader reader) {
    int length = (int) Math.min(reader.length(), FINGERPRINT_BYTES);
    return Hashing.sha256()
        .newHasher()
        .putString(path, UTF_8)
        .putLong(reader.length())
        .putBytes(reader.read(reader.length() - length, length))
        .hash()
        .toString();
  }

  /** The next chunk is on its way while the sink has this one. */
  private static void readAll(FileReader reader, CheckedObjects.Sink sink) throws IOException {
    Supplier<ByteBuffer> next = beginChunk(reader, 0);
    for (long end = 0; end < reader.length(); ) {
      ByteBuffer chunk = next.get();
      end += chunk.remaining();
      if (end < reader.length()) {
        next = beginChunk(reader, end);
      }
      sink.accept(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
    }
  }

  private static Supplier<ByteBuffer> beginChunk(FileReader reader, long from) {
    return reader.beginRead(
        from, (int) Math.min(reader.length() - from, CheckedObjects.CHUNK_BYTES));
  }

  private CheckedObjects.Sink paced(CheckedObjects.Sink sink) {
    return (bytes, from, length) -> {
      pace.accept(length);
      sink.accept(bytes, from, length);
    };
  }
}
