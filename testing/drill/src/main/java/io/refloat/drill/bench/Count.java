package io.refloat.drill.bench;

import io.refloat.procedure.Action;
import io.refloat.procedure.Codec;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Resource;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A procedure shaped like a split: it locks one tally of a table and one of 600 servers, and each
 * of its steps adds one to the tally. With no tally, it holds the whole table until it is
 * cancelled.
 */
record Count(int table, int tally) implements Procedure<Tallies, Integer, Void> {
  static final int STEPS = 4;
  static final int WHOLE_TABLE = -1;

  private static final int SERVERS = 600;

  @Override
  public List<Lock> locks(Tallies tallies) {
    Resource whole = Resource.named("table " + table);
    if (tally == WHOLE_TABLE) {
      return List.of(whole.exclusive());
    }
    return List.of(
        whole.child("tally " + tally).exclusive(),
        Resource.named("server " + tally % SERVERS).shared());
  }

  @Override
  public Plan<Tallies, Integer, Void> plan() {
    Plan.Uncommitted<Tallies, Integer, Void> plan = Plan.begin();
    if (tally == WHOLE_TABLE) {
      return plan.commit("hold", step -> step.waitForAny(List.of()));
    }
    Action<Tallies, Integer, Void> add = step -> step.change(tally).done();
    // Nothing here rolls back, and the benchmark's check of the total would show it if it did.
    return plan.step("first", add, add)
        .step("second", add, add)
        .commit("third", add)
        .then("fourth", add);
  }

  static final class Format implements Codec<Procedure<Tallies, Integer, Void>> {
    @Override
    public byte[] encode(Procedure<Tallies, Integer, Void> procedure) {
      var count = (Count) procedure;
      return ByteBuffer.allocate(2 * Integer.BYTES).putInt(count.table).putInt(count.tally).array();
    }

    @Override
    public Procedure<Tallies, Integer, Void> decode(ByteBuffer bytes) {
      return new Count(bytes.getInt(), bytes.getInt());
    }
  }
}
