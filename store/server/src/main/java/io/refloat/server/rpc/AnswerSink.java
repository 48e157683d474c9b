package io.refloat.server.rpc;

import io.refloat.shard.budget.MemoryMeter;
import java.util.List;

/** Where a {@link CallRunner} leaves its items' answers, group by group. Thread-safe. */
interface AnswerSink<A> {
  /** These items have left their group, and will be answered as one more. */
  void putOff(List<Integer> indexes);

  /** Whether nobody will hear any further answer. */
  boolean isOver();

  /** Takes one group's answers, and closes {@code meter} once they need it no longer. */
  void answer(List<Integer> indexes, List<A> values, MemoryMeter meter);
}
