package io.refloat.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.zip.CRC32C;

/**
 * The SHA-256 of an object's key and its contents. If the key ends in {@link #BY_PIECES}, the
 * CRC32C of each piece stands for its bytes, which costs a small part of the processor time.
 */
final class ObjectChecksum {
  static final String BY_PIECES = ".crc";
  private static final int PIECE_BYTES = 64 << 10;

  private final Hasher whole;
  private final boolean byPieces;
  private final CRC32C piece = new CRC32C();
  private int pieceBytes;

  ObjectChecksum(String key) {
    whole = Hashing.sha256().newHasher().putString(key, UTF_8);
    byPieces = key.endsWith(BY_PIECES);
  }

  void add(byte[] bytes, int from, int length) {
    if (!byPieces) {
      whole.putBytes(bytes, from, length);
      return;
    }
    for (int done = 0; done < length; ) {
      int some = Math.min(length - done, PIECE_BYTES - pieceBytes);
      piece.update(bytes, from + done, some);
      pieceBytes += some;
      done += some;
      if (pieceBytes == PIECE_BYTES) {
        endPiece();
      }
    }
  }

  byte[] finish() {
    if (pieceBytes > 0) {
      endPiece();
    }
    return whole.hash().asBytes();
  }

  private void endPiece() {
    whole.putInt((int) piece.getValue());
    piece.reset();
    pieceBytes = 0;
  }
}
