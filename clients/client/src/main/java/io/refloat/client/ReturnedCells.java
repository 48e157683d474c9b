package io.refloat.client;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * What a reader has been given of a row that comes in pieces. If the row is read again at a later
 * instant and begins with the same cells, then these are of that instant too.
 *
 * @param read by the present try, which is behind {@code returned} while it goes over those again
 */
record ReturnedCells(Prefix returned, Prefix read) {
  static final ReturnedCells NONE = new ReturnedCells(Prefix.EMPTY, Prefix.EMPTY);

  /** A row's first cells. The digest does not depend on where they were cut into pieces. */
  record Prefix(long cells, long digest) {
    static final Prefix EMPTY = new Prefix(0, 0);

    Prefix plus(List<Cell> next) {
      long chain = digest;
      for (Cell cell : next) {
        Hasher hasher =
            Hashing.murmur3_128()
                .newHasher()
                .putLong(chain)
                .putLong(cell.timestamp())
                .putInt(cell.qualifier().size())
                .putInt(cell.value().size())
                .putString(cell.family(), StandardCharsets.UTF_8)
                .putBytes(cell.qualifier().asReadOnlyByteBuffer())
                .putBytes(cell.value().asReadOnlyByteBuffer());
        chain = hasher.hash().asLong();
      }
      return new Prefix(cells + next.size(), chain);
    }
  }

  ReturnedCells readingAgain() {
    return new ReturnedCells(returned, Prefix.EMPTY);
  }

  /** Those of the next piece's cells that the reader lacks. */
  List<Cell> newIn(Row piece) {
    return piece.cells().subList(repeatedIn(piece), piece.cells().size());
  }

  /** Throws if the row is seen not to begin with what was returned. */
  ReturnedCells after(Row piece, boolean endsRow) {
    Prefix repeated = read.plus(piece.cells().subList(0, repeatedIn(piece)));
    if (repeated.cells < returned.cells && !endsRow) {
      return new ReturnedCells(returned, repeated);
    }
    if (!repeated.equals(returned)) {
      throw torn(piece.key(), "has changed in the part that was returned");
    }
    Prefix all = returned.plus(newIn(piece));
    return new ReturnedCells(all, all);
  }

  static RefloatException torn(ByteString key, String why) {
    return new RefloatException(
        RefloatException.Code.ABORTED,
        RefloatException.Effect.NONE,
        "row '%s' %s, and its rest can no longer be read as it was: scan the row again"
            .formatted(key.toStringUtf8(), why));
  }

  private int repeatedIn(Row piece) {
    return (int) Math.min(returned.cells - read.cells, piece.cells().size());
  }
}
