package io.refloat.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The digest in a change's condition, by which a server sees whether cells are still as a client
 * read them. It is not cryptographic: whoever could gain by a collision may write the row anyway.
 */
public final class CellsDigest {
  private final Hasher hasher = Hashing.murmur3_128().newHasher();

  /** Takes the cells in the order in which a read returns them. */
  public void add(String family, ByteBuffer qualifier, long timestampMicros, ByteBuffer value) {
    hasher.putInt(family.length()).putString(family, StandardCharsets.UTF_8);
    hasher.putInt(qualifier.remaining()).putBytes(qualifier);
    hasher.putLong(timestampMicros);
    hasher.putInt(value.remaining()).putBytes(value);
  }

  public ByteString finish() {
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
