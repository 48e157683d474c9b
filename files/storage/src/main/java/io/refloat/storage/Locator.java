package io.refloat.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Says which file or log a name stood for, and where its bytes lay, so that a reader need not look
 * the name up. It is opaque and small (about 100 bytes), and may be kept for ever and handed to any
 * client of the same storage. One that is out of date costs only time. One that is damaged, or was
 * issued for another name, counts as {@link #NONE}.
 */
public final class Locator {
  /** Says nothing, so the name is looked up. It has no bytes. */
  public static final Locator NONE = new Locator(new byte[0]);

  private final byte[] bytes;

  private Locator(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The inverse of {@link #toBytes}. */
  public static Locator fromBytes(byte[] bytes) {
    return wrap(bytes.clone());
  }

  /** The same without a copy, so nobody may change the array. */
  public static Locator wrap(byte[] bytes) {
    return bytes.length == 0 ? NONE : new Locator(bytes);
  }

  /** For a storage: binds what it wants to remember to a name. */
  public static Locator issue(StoragePath path, byte[] content) {
    var bytes = ByteBuffer.allocate(Integer.BYTES + content.length);
    return new Locator(bytes.putInt(checksum(path, content)).put(content).array());
  }

  /** For a storage: what it gave to {@link #issue}, if that was for this name. */
  public Optional<byte[]> contentFor(StoragePath path) {
    if (bytes.length < Integer.BYTES) {
      return Optional.empty();
    }
    return Optional.of(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length))
        .filter(content -> checksum(path, content) == ByteBuffer.wrap(bytes).getInt());
  }

  public int size() {
    return bytes.length;
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Locator that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "locator " + HexFormat.of().formatHex(bytes);
  }

  private static int checksum(StoragePath path, byte[] content) {
    var crc = new CRC32C();
    crc.update(path.name().getBytes(US_ASCII));
    crc.update(content);
    return (int) crc.getValue();
  }
}
