package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;

import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Increment;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Put;

/** Makes the changes of one client, each with a number of its own. */
final class Changes {
  private long lastNumber;

  Change put(ShardRecord shard, String row, String value) {
    return put(shard, row, "f", value);
  }

  Change put(ShardRecord shard, String row, String family, String value) {
    var put = Put.newBuilder().setFamily(family).setValue(copyFromUtf8(value));
    return of(shard, row, Mutation.newBuilder().setPut(put));
  }

  Change increment(ShardRecord shard, String row, long amount) {
    var increment = Increment.newBuilder().setFamily("f").setAmount(amount);
    return of(shard, row, Mutation.newBuilder().setIncrement(increment));
  }

  Change of(ShardRecord shard, String row, Mutation.Builder mutation) {
    lastNumber++;
    return Change.newBuilder()
        .setShardId(shard.id)
        .setRow(copyFromUtf8(row))
        .setNumber(lastNumber)
        .setStamp(lastNumber)
        .addMutations(mutation)
        .build();
  }
}
