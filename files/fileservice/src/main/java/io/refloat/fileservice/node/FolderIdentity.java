package io.refloat.fileservice.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Whose copies a folder holds. Under another name, or in another catalog, they would look unwanted.
 *
 * @param catalog the id of the first catalog that the node reached
 */
record FolderIdentity(String node, int catalog) {
  private static final int NAME_AT = 2 * Integer.BYTES;

  /** Empty if the bytes are damaged. */
  static Optional<FolderIdentity> decode(byte[] bytes) {
    if (bytes.length < NAME_AT || ByteBuffer.wrap(bytes).getInt(0) != checksumOf(bytes)) {
      return Optional.empty();
    }
    String node = new String(bytes, NAME_AT, bytes.length - NAME_AT, UTF_8);
    return Optional.of(new FolderIdentity(node, ByteBuffer.wrap(bytes).getInt(Integer.BYTES)));
  }

  /** A checksum, the catalog's id, and the node's name. */
  byte[] encode() {
    byte[] name = node.getBytes(UTF_8);
    var bytes = ByteBuffer.allocate(NAME_AT + name.length).putInt(0).putInt(catalog).put(name);
    return bytes.putInt(0, checksumOf(bytes.array())).array();
  }

  private static int checksumOf(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
