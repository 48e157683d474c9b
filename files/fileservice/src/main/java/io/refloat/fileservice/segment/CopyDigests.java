package io.refloat.fileservice.segment;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.InventoryRequest;
import java.util.Map;

/**
 * Lets the catalog and a file node compare thousands of copies without listing them. The ids are
 * divided into slices, and the digest of a slice is the sum of its copies' digests, so it follows
 * each change in constant time.
 */
public final class CopyDigests {
  /** A multiple of a node's buckets, so that no slice spans two pages of an inventory. */
  public static final int SLICES = 512;

  private static final HashFunction HASH = Hashing.murmur3_128();

  private CopyDigests() {}

  public static int sliceOf(SegmentId id) {
    return Math.floorMod(id.random(), SLICES);
  }

  /** Of one copy. Both ends of a call must agree on it, so it never changes. */
  public static long of(SegmentId id, long length) {
    return HASH.newHasher().putLong(id.random()).putLong(length).putInt(id.era()).hash().asLong();
  }

  /**
   * Adds to a page those of the copies whose slices differ from the request's digests.
   *
   * @param lengths of all the copies in some slices
   */
  public static void listDiffering(
      Map<SegmentId, Long> lengths, InventoryRequest request, InventoryReply.Builder page) {
    var digests = new long[SLICES];
    lengths.forEach((id, length) -> digests[sliceOf(id)] += of(id, length));
    lengths.forEach(
        (id, length) -> {
          int slice = sliceOf(id);
          if (request.getDigestsCount() == SLICES && request.getDigests(slice) == digests[slice]) {
            page.setLeftOut(page.getLeftOut() + of(id, length));
          } else {
            page.addCopies(id.withLength(length));
          }
        });
  }
}
