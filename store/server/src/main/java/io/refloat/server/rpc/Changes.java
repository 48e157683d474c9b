package io.refloat.server.rpc;

import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import org.jspecify.annotations.Nullable;

/** Items that change rows. */
interface Changes extends RowItems<Outcome> {
  @Override
  default Outcome refused(Refusal refusal) {
    return ReplyWire.refused(refusal);
  }

  @Override
  default @Nullable Refusal refusalIn(Outcome answer) {
    return answer.hasRefusal() ? answer.getRefusal() : null;
  }
}
