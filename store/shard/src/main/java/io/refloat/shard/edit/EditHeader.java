package io.refloat.shard.edit;

import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Outcome;

/** What the edit of a change tells its shard besides its cells. */
public record EditHeader(ChangeId id, Outcome.Decided outcome, long pickedTimestamp)
    implements HistoryEntry {}
