package io.refloat.drill.rackloss;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Here every shard answers at once. */
class ProbeTest {
  private static final RowRange LOW = RowRange.ALL.cut(2).getFirst();
  private static final RowRange HIGH = RowRange.ALL.cut(2).getLast();

  private long now = 1;
  private final Probe probe =
      new Probe(ServerStatus.getDefaultInstance(), _ -> true, this::plant, () -> now);

  @Test
  void aShardThatLeftIsAskedUnlessItsServerWasHeardAfterwards() {
    probe.hold(LOW);
    probe.hold(HIGH);
    probe.release(LOW);
    now = 3;
    probe.release(HIGH);
    probe.heard(2);

    assertThat(asked()).containsExactly(HIGH);
    assertThat(probe.isOver()).isTrue();
  }

  @Test
  void aShardThatArrivesDuringTheSilenceIsAskedToo() {
    probe.hold(LOW);
    assertThat(asked()).containsExactly(LOW);

    probe.hold(HIGH);
    assertThat(asked()).containsExactly(LOW, HIGH);
  }

  @Test
  void aShardThatStaysOnItsServerIsAskedAgain() {
    probe.hold(LOW);
    assertThat(asked()).containsExactly(LOW);
    assertThat(probe.isOver()).isFalse();

    now += Duration.ofSeconds(3).toNanos();
    assertThat(asked()).containsExactly(LOW, LOW);
  }

  @Test
  void answersGivenDuringAStallAreForgotten() {
    probe.hold(LOW);
    probe.sendLacking();
    probe.heard(++now);
    probe.sendLacking();

    assertThat(probe.answers()).extracting(Orphan::backNanos).containsExactly(now);
  }

  @Test
  void theHalvesOfASplitShardTakeItsPlace() {
    probe.hold(RowRange.ALL);
    probe.hold(HIGH);
    probe.hold(LOW);
    probe.heard(++now);

    assertThat(asked()).containsExactly(LOW, HIGH);
  }

  @Test
  void falseAlarmsDoNotPileUpOnASlowShardAndItsSilenceCountsUntilTheEnd() {
    var asked = new ArrayList<CompletableFuture<Orphan>>();
    var planted = new CompletableFuture<Probe.Question>();
    var slow = new Probe(ServerStatus.getDefaultInstance(), _ -> true, _ -> planted, () -> now);
    slow.hold(LOW);
    for (int alarm = 0; alarm < 40; alarm++) {
      if (alarm == 20) {
        planted.complete(
            () -> {
              asked.add(new CompletableFuture<>());
              return asked.getLast();
            });
      }
      slow.sendLacking();
      slow.heard(++now);
    }
    assertThat(asked).hasSize(2);

    asked.getFirst().complete(new Orphan(new Answers(LOW, 0, 1, 1, 1), null));
    slow.sendLacking();
    assertThat(asked).hasSize(3);
    assertThat(slow.unanswered()).isOne();
    assertThat(slow.answers()).extracting(Orphan::backNanos).containsExactly(now);
  }

  private List<RowRange> asked() {
    probe.sendLacking();
    return probe.answers().stream().map(Orphan::rows).toList();
  }

  private CompletableFuture<Probe.Question> plant(RowRange rows) {
    return completedFuture(
        () -> completedFuture(new Orphan(new Answers(rows, now, now, now, now), null)));
  }
}
