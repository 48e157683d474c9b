package io.refloat.shard;

import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an opening shard that need its {@link ShardGrant}, which is waited for when the
 * first of them is wanted. For the opening's thread.
 */
final class GrantedParts {
  private record Parts(Epoch epoch, ShardSchema schema, Salvage salvage) {}

  private final ShardContext context;
  private final KeyRange range;
  private final Supplier<ShardGrant> grant;
  private final BooleanSupplier cancelled;
  private @Nullable Parts parts;

  GrantedParts(
      ShardContext context, KeyRange range, Supplier<ShardGrant> grant, BooleanSupplier cancelled) {
    this.context = context;
    this.range = range;
    this.grant = grant;
    this.cancelled = cancelled;
  }

  Epoch epoch() {
    return parts().epoch();
  }

  ShardSchema schema() {
    return parts().schema();
  }

  Salvage salvage() {
    return parts().salvage();
  }

  private Parts parts() {
    if (parts == null) {
      ShardGrant given = grant.get();
      var schema = new ShardSchema(given.host());
      var files = new FileMaker(context, given.host(), schema, range);
      parts =
          new Parts(
              given.epoch(),
              schema,
              new Salvage(context.storage(), given.host(), files, cancelled));
    }
    return parts;
  }
}
