package io.refloat.drill.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Window;
import org.junit.jupiter.api.Test;

class ImpactTest {
  private static final long MILLI = 1_000_000;
  private static final long OTHERS_ROW = 1;
  private static final long CULPRITS_ROW = 2;

  private final Recorder recorder = Recorder.inMemory(() -> 0);

  @Test
  void theTroubleIsSetBesideTheCalmByWhenTheOthersRequestsWereDue() {
    add(OTHERS_ROW, 500, 10, Outcome.OK);
    add(OTHERS_ROW, 1_500, 9_000, Outcome.UNKNOWN);
    add(OTHERS_ROW, 2_000, 250, Outcome.OK);
    add(OTHERS_ROW, 3_000, 20, Outcome.OK);
    add(CULPRITS_ROW, 3_000, 7_000, Outcome.REFUSED);
    add(OTHERS_ROW, 4_000, 1, Outcome.REFUSED);
    add(OTHERS_ROW, 5_000, 8_000, Outcome.UNKNOWN);

    Impact impact =
        Impact.of(
            recorder.finish(),
            new Window(0, 1_000 * MILLI),
            new Window(2_000 * MILLI, 5_000 * MILLI),
            call -> call.row() != CULPRITS_ROW);

    assertThat(impact.brownoutS()).isEqualTo(2);
    assertThat(impact.brownoutWatchedS()).isEqualTo(3);
    assertThat(impact.failedRequests()).isOne();
    assertThat(impact.calmBrownoutS()).isZero();
    assertThat(impact.p99Ratio()).isCloseTo(25, withinPercentage(1));
  }

  private void add(long row, long dueMs, long tookMs, Outcome outcome) {
    long due = dueMs * MILLI;
    recorder.add(new Call(Kind.PUT, row, 1, 0, outcome, due, due, due + tookMs * MILLI));
  }
}
