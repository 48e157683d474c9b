package io.refloat.backup;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Optional;

/** Objects that end in their {@link ObjectChecksum}. */
record CheckedObjects(ObjectStore store) {
  static final int CHUNK_BYTES = 1 << 20;

  static final int CHECKSUM_BYTES = 32;

  /** Takes the contents of an object, a piece at a time. */
  interface Sink {
    void accept(byte[] bytes, int from, int length) throws IOException;
  }

  /** Gives them. */
  interface Source {
    void writeTo(Sink sink) throws IOException;
  }

  /** Returns the place's own digest of it, if any. */
  Optional<String> write(String key, Source source) throws IOException {
    var checksum = new ObjectChecksum(key);
    try (ObjectStore.Upload upload = store.create(key)) {
      source.writeTo(
          (bytes, from, length) -> {
            checksum.add(bytes, from, length);
            upload.write(bytes, from, length);
          });
      upload.write(checksum.finish(), 0, CHECKSUM_BYTES);
      upload.commit();
      return upload.digest();
    }
  }

  /** The first to be stored stays, so a writer that was held up cannot undo its successor's. */
  void writeMessage(String key, MessageLite message) throws IOException {
    if (store.size(key).isEmpty()) {
      byte[] bytes = message.toByteArray();
      var checksum = new ObjectChecksum(key);
      checksum.add(bytes, 0, bytes.length);
      store.putIfAbsent(key, Bytes.concat(bytes, checksum.finish()));
    }
  }

  /** What the sink has been given is right only once this has returned. */
  void read(String key, long bytes, Sink sink) throws IOException {
    requireSize(key, bytes);
    var checksum = new ObjectChecksum(key);
    var chunk = new byte[(int) Math.min(bytes, CHUNK_BYTES)];
    try (InputStream in = store.open(key)) {
      for (long left = bytes; left > 0; ) {
        int length = (int) Math.min(left, chunk.length);
        ByteStreams.readFully(in, chunk, 0, length);
        checksum.add(chunk, 0, length);
        sink.accept(chunk, 0, length);
        left -= length;
      }
      var stored = new byte[CHECKSUM_BYTES];
      ByteStreams.readFully(in, stored);
      if (!Arrays.equals(stored, checksum.finish())) {
        throw new BackupException(key + " is damaged: its checksum is wrong");
      }
    } catch (NoSuchFileException _) {
      throw missing(key);
    }
  }

  <M> M readMessage(String key, Parser<M> parser, long mostBytes) throws IOException {
    long bytes = Math.max(store.size(key).orElseThrow(() -> missing(key)) - CHECKSUM_BYTES, 0);
    if (bytes > mostBytes) {
      throw new BackupException(
          key
              + " is damaged, or needs a larger heap: it has "
              + bytes
              + " bytes, and at most "
              + mostBytes
              + " can be read");
    }
    if (bytes > CHUNK_BYTES) {
      read(key, bytes, (_, _, _) -> {}); // so that a damaged length takes no memory
    }
    var contents = ByteBuffer.allocate(Math.toIntExact(bytes));
    read(key, bytes, contents::put);
    try {
      return parser.parseFrom(contents.array());
    } catch (InvalidProtocolBufferException e) {
      throw new BackupException(key + " is damaged: " + e.getMessage(), e);
    }
  }

  /** So a stream that ends early is a broken connection, which is worth another try. */
  void requireSize(String key, long bytes) throws IOException {
    long size = store.size(key).orElseThrow(() -> missing(key));
    if (bytes < 0 || size != bytes + CHECKSUM_BYTES) {
      throw new BackupException(
          "%s is damaged: it has %d bytes, not %d".formatted(key, size, bytes + CHECKSUM_BYTES));
    }
  }

  private static BackupException missing(String key) {
    return new BackupException(key + " is missing, so the backup is damaged");
  }
}
