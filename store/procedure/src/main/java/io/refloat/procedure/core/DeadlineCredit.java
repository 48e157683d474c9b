package io.refloat.procedure.core;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.state.Transition.Submitted;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The time that has counted for deadlines, but has not gone onto the ledger's clock. It is in no
 * log, so a process keeps it from each of its terms to the next. For the core's thread.
 */
public final class DeadlineCredit {
  /** An id whose record was lost is given out again. */
  private record Key(ProcedureId id, long deadline) {
    Key(Submitted submitted) {
      this(submitted.id(), submitted.deadline());
    }
  }

  private Duration total = Duration.ZERO;
  private Map<Key, Duration> totalAtStart = new HashMap<>();
  private Map<Key, Duration> ofLastTerm = Map.of();

  void beginTerm() {
    ofLastTerm = totalAtStart;
    totalAtStart = new HashMap<>();
  }

  void add(Duration time) {
    total = total.plus(time);
  }

  Duration total() {
    return total;
  }

  void start(Submitted procedure) {
    var key = new Key(procedure);
    totalAtStart.put(key, ofLastTerm.getOrDefault(key, total));
  }

  Duration of(Submitted procedure) {
    return total.minus(totalAtStart.getOrDefault(new Key(procedure), total));
  }

  void end(Submitted procedure) {
    totalAtStart.remove(new Key(procedure));
  }
}
