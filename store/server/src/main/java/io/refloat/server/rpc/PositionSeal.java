package io.refloat.server.rpc;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.RowPosition;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.util.function.Supplier;

/**
 * Keeps a caller from choosing the edit and the time as of which the rest of a row is read, or its
 * counts of versions, which would show it deleted, expired and surplus cells. The fingerprint of a
 * position's schema travels masked by a keyed hash of those. An altered position then seems to be
 * of another schema, and its row must be begun again. For any thread.
 */
final class PositionSeal {
  private final Supplier<HashFunction> keyed;

  PositionSeal(Environment environment) {
    keyed =
        Suppliers.memoize(
            () ->
                Hashing.sipHash24(
                    environment.secureRandom().nextLong(), environment.secureRandom().nextLong()));
  }

  ScanReply seal(ScanReply reply) {
    return reply.hasCut()
        ? reply.toBuilder().setCut(toggled(reply.getCut(), reply.getResumeAt())).build()
        : reply;
  }

  ScanRequest unseal(ScanRequest request) {
    return request.hasAfter()
        ? request.toBuilder()
            .setAfter(toggled(request.getAfter(), request.getRange().getStart()))
            .build()
        : request;
  }

  private RowPosition toggled(RowPosition position, ByteString row) {
    long mask =
        keyed
            .get()
            .newHasher()
            .putInt(row.size())
            .putBytes(row.asReadOnlyByteBuffer())
            .putBytes(position.toBuilder().clearSchema().build().toByteArray())
            .hash()
            .asLong();
    return position.toBuilder().setSchema(position.getSchema() ^ mask).build();
  }
}
