package io.refloat.fileservice.client;

import static io.refloat.fileservice.client.ReplicatedFileWriter.BLOCK_BYTES;

import io.refloat.fileservice.segment.Frames;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FileReader;
import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Reads ranges of a file. It goes back to the catalog only when the copies that it knows fail. */
final class ReplicatedFileReader implements FileReader {
  private static final int FRAME_BYTES = Frames.HEADER_BYTES + BLOCK_BYTES;

  private final NodeDirectory nodes;
  private final Names names;
  private final Retries retries;
  private final StoragePath path;
  private final long length;
  private volatile Segment file;

  ReplicatedFileReader(
      NodeDirectory nodes, Names names, Retries retries, StoragePath path, Segment file) {
    this.nodes = nodes;
    this.names = names;
    this.retries = retries;
    this.path = path;
    this.file = file;
    this.length = file.getSealed().getLength() - file.getSealed().getEnd() * Frames.HEADER_BYTES;
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public Locator locator() {
    return Locators.ofFile(path, file);
  }

  @Override
  public ByteBuffer read(long offset, int count) {
    Objects.checkFromIndexSize(offset, count, length);
    var result = ByteBuffer.allocate(count);
    long endBlock = Math.ceilDiv(offset + count, BLOCK_BYTES);
    long limit = Math.min(endBlock * FRAME_BYTES, file.getSealed().getLength());
    while (result.hasRemaining()) {
      long block = (offset + result.position()) / BLOCK_BYTES;
      var part = new HedgedRead.Part(block * FRAME_BYTES, limit, block, block, endBlock);
      for (ByteBuffer payload : retries.call(() -> read(part)).payloads()) {
        int skip = (int) ((offset + result.position()) % BLOCK_BYTES);
        result.put(payload.slice(skip, Math.min(payload.remaining() - skip, result.remaining())));
      }
    }
    return result.flip();
  }

  private Frames read(HedgedRead.Part part) {
    Segment known = file;
    try {
      return new HedgedRead(nodes, known, part).await().frames();
    } catch (StorageException e) {
      Segment now = names.file(path);
      if (!now.getId().equals(known.getId())) {
        throw new StorageException(Reason.NOT_FOUND, "file " + path + " has been deleted");
      }
      file = now;
      Reason reason = now.equals(known) ? e.reason() : Reason.UNAVAILABLE;
      throw new StorageException(reason, "file " + path + ": " + e.getMessage(), e);
    }
  }
}
