package io.refloat.backup;

import com.google.common.io.ByteStreams;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;

/** Objects that end in their {@link ObjectChecksum}. */
record CheckedObjects(ObjectStore store) {
  static final int CHUNK_BYTES = 1 << 20;

  private static final int CHECKSUM_BYTES = 32;
  private static final int MAX_MESSAGE_BYTES = 1 << 30;

  /** Takes the contents of an object, a piece at a time. */
  interface Sink {
    void accept(byte[] bytes, int from, int length) throws IOException;
  }

  /** Gives them. */
  interface Source {
    void writeTo(Sink sink) throws IOException;
  }

  void write(String key, Source source) throws IOException {
    var checksum = new ObjectChecksum(key);
    try (ObjectStore.Upload upload = store.create(key)) {
      source.writeTo(
          (bytes, from, length) -> {
            checksum.add(bytes, from, length);
            upload.write(bytes, from, length);
          });
      upload.write(checksum.finish(), 0, CHECKSUM_BYTES);
      upload.commit();
    }
  }

  void writeMessage(String key, MessageLite message) throws IOException {
    byte[] bytes = message.toByteArray();
    requireSmall(key, bytes.length);
    write(key, sink -> sink.accept(bytes, 0, bytes.length));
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

  <M> M readMessage(String key, Parser<M> parser) throws IOException {
    long bytes = Math.max(store.size(key).orElseThrow(() -> missing(key)) - CHECKSUM_BYTES, 0);
    requireSmall(key, bytes);
    var contents = new ByteArrayOutputStream();
    read(key, bytes, contents::write);
    try {
      return parser.parseFrom(contents.toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new BackupException(key + " is damaged: " + e.getMessage(), e);
    }
  }

  boolean exists(String key, long bytes) throws IOException {
    return store.size(key).orElse(-1) == bytes + CHECKSUM_BYTES;
  }

  /** So a stream that ends early is a broken connection, which is worth another try. */
  private void requireSize(String key, long bytes) throws IOException {
    long size = store.size(key).orElseThrow(() -> missing(key));
    if (bytes < 0 || size != bytes + CHECKSUM_BYTES) {
      throw new BackupException(
          "%s is damaged: it has %d bytes, not %d".formatted(key, size, bytes + CHECKSUM_BYTES));
    }
  }

  private static void requireSmall(String key, long bytes) {
    if (bytes > MAX_MESSAGE_BYTES) {
      throw new BackupException(key + " has more than " + (MAX_MESSAGE_BYTES >> 20) + " MiB");
    }
  }

  private static BackupException missing(String key) {
    return new BackupException(key + " is missing, so the backup is damaged");
  }
}
