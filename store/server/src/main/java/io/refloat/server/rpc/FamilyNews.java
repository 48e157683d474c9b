package io.refloat.server.rpc;

import io.refloat.protocol.FamilyTokens;
import io.refloat.protocol.data.NamedFamilies;
import io.refloat.protocol.data.Refusal;
import io.refloat.shard.model.Schema;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Turns away the items of one call whose work has yet to hear of the table's latest families. */
final class FamilyNews {
  private static final Refusal CHANGED =
      Refusal.newBuilder()
          .setReason(Refusal.Reason.FAMILIES_CHANGED)
          .setMessage("the table's families have changed")
          .build();

  private final boolean tellsNewWork;
  private final AtomicBoolean told = new AtomicBoolean();

  FamilyNews(boolean tellsNewWork) {
    this.tellsNewWork = tellsNewWork;
  }

  static NamedFamilies of(Schema schema) {
    var named = NamedFamilies.newBuilder().setFamilySet(schema.familySet().token());
    schema.families().forEach(family -> named.putIds(family.name(), family.id()));
    return named.build();
  }

  /** Null if the item may go on. */
  @Nullable Refusal refusalOf(Schema schema, boolean hasToken, long token, boolean knowsNames) {
    boolean listens = knowsNames || (tellsNewWork && hasToken && token == 0);
    if (!listens || !FamilyTokens.isNewer(schema.familySet().token(), token)) {
      return null;
    }
    return told.getAndSet(true) ? CHANGED : CHANGED.toBuilder().setFamilies(of(schema)).build();
  }
}
