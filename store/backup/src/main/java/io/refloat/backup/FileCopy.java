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
import java.util.Optional;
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
    Optional<String> shared =
        file.getKey().contains(fingerprint)
            ? share(file.getKey(), reader.length(), file.getDigest())
            : Optional.empty();
    if (shared.isPresent()) {
      return copied.setDigest(shared.get()).build();
    }
    String key = id.fileKey(fingerprint) + ObjectChecksum.BY_PIECES;
    Optional<String> digest =
        store().size(key).isEmpty() ? Optional.empty() : check(key, reader.length());
    if (digest.isEmpty()) {
      repository.requireBegun(id);
      digest = repository.objects().write(key, sink -> readAll(reader, paced(sink)));
    }
    return copied.setKey(key).setDigest(digest.orElse("")).build();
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

  /**
   * As {@link #check}, for an earlier backup's file. It is not read if the place still has the
   * digest that it gave when the file was known to be sound.
   */
  private Optional<String> share(String key, long bytes, String knownDigest) {
    try {
      // It would be frozen while this backup is still the newest.
      if (store().archives(key)) {
        return Optional.empty();
      }
      if (!knownDigest.isEmpty() && store().digest(key).filter(knownDigest::equals).isPresent()) {
        pace.accept(0);
        return Optional.of(knownDigest);
      }
      // A bucket's rule would remove it before this backup's own files.
      return store().expires(key) ? Optional.empty() : check(key, bytes);
    } catch (IOException _) {
      return Optional.empty(); // or one broken object would fail every later backup
    }
  }

  /** Reads an object. If it is sound, returns the place's digest of it, which may be blank. */
  private Optional<String> check(String key, long bytes) {
    try {
      String digest = store().digest(key).orElse(""); // first, so that it is of nothing newer
      repository.objects().read(key, bytes, paced((_, _, _) -> {}));
      return Optional.of(digest);
    } catch (BackupException | IOException _) {
      return Optional.empty(); // to copy it again is right whatever the cause
    }
  }

  private ObjectStore store() {
    return repository.objects().store();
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
