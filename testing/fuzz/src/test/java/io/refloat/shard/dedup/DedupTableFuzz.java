package io.refloat.shard.dedup;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Outcome;
import java.util.List;

/** The input as the outcomes in a checkpoint. Those that are read must be fit to store again. */
public final class DedupTableFuzz implements FuzzTarget {
  private static final int CAPACITY_BYTES = 4 << 10;

  @Override
  public void decode(byte[] input) {
    var table = new DedupTable(CAPACITY_BYTES);
    try {
      table.absorb(input);
    } catch (CorruptDataException _) {
      return;
    }
    table.recall(new ChangeId(1, 3, 3, 0));
    table.forgetOld(Long.MAX_VALUE / 2);
    new DedupTable(CAPACITY_BYTES).absorb(table.encode());
  }

  @Override
  public List<byte[]> seeds() {
    var table = new DedupTable(CAPACITY_BYTES);
    for (long number : List.of(1L, 5L, 3L, 200L)) {
      table.remember(new ChangeId(1, number, number, 0), new Outcome.Applied(List.of(number)));
      table.remember(new ChangeId(2, number, number, 1), new Outcome.ConditionNotMet());
    }
    return List.of(table.encode());
  }
}
