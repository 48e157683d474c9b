package io.refloat.shard.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.shard.budget.MemoryBudget.Reservation;
import io.refloat.shard.budget.MemoryBudget.Use;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long OWN = 100;
  private static final long COMMON = OWN * Use.values().length;

  private final Environment environment = Environment.system();
  private final MemoryBudget budget = new MemoryBudget(environment, 2 * COMMON);

  @Test
  void aUseGetsItsOwnShareAndTheCommonOneButNobodyElses() throws Exception {
    budget.reserve(Use.REQUEST, 1);
    assertThat(budget.tryReserve(Use.REQUEST, OWN + COMMON - 1)).isNotNull();
    assertThat(budget.tryReserve(Use.REQUEST, 1)).isNull();
    assertThat(budget.available(Use.FLUSH)).isEqualTo(OWN);
  }

  @Test
  void theCommonShareGoesToTheHighestPriorityThatWaits() throws Exception {
    budget.reserve(Use.RECOVERY, OWN);
    budget.reserve(Use.REQUEST, OWN);
    Reservation hog = budget.reserve(Use.FLUSH, OWN + COMMON);
    Thread request = waitingFor(Use.REQUEST, COMMON);
    Thread recovery = waitingFor(Use.RECOVERY, COMMON);

    hog.close();
    recovery.join();

    assertThat(budget.used(Use.REQUEST)).isEqualTo(OWN);
    request.interrupt();
    request.join();
    assertThat(budget.used(Use.REQUEST)).isEqualTo(OWN);
  }

  @Test
  void onlyOneUseAtATimeOverdrawsByMuch() throws Exception {
    Reservation compaction = budget.reserve(Use.COMPACTION, budget.capacity());
    Thread flush = waitingFor(Use.FLUSH, budget.capacity());
    assertThat(budget.tryReserve(Use.READ, budget.capacity() / 4)).isNotNull();
    assertThat(budget.tryReserve(Use.RECOVERY, budget.capacity())).isNotNull();

    compaction.close();
    flush.join();

    assertThat(budget.used(Use.FLUSH)).isEqualTo(budget.capacity());
  }

  @Test
  void aWaitEndsAtItsDeadlineAndTakesNothing() throws Exception {
    budget.reserve(Use.REQUEST, OWN + COMMON);
    var deadline = Deadline.after(environment, Duration.ofMillis(1));
    assertThat(budget.open(Use.REQUEST).grow(1, deadline)).isFalse();
    assertThat(budget.used(Use.REQUEST)).isEqualTo(OWN + COMMON);
  }

  @Test
  void workThatWaitsForMoreWhileItHoldsSomeNeverDeadlocks() throws Exception {
    var threads = new ArrayList<Thread>();
    for (int i = 0; i < 64; i++) {
      threads.add(environment.start("work", this::growToTheWholeBudget));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(budget.used(Use.COMPACTION)).isZero();
  }

  private void growToTheWholeBudget() {
    try (Reservation held = budget.open(Use.COMPACTION)) {
      while (held.bytes() < budget.capacity()) {
        held.grow(OWN);
        environment.sleep(Duration.ZERO);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Thread waitingFor(Use use, long bytes) {
    Runnable reserve =
        () -> {
          try {
            budget.reserve(use, bytes);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    Thread thread = environment.startDedicated("waiter", reserve);
    while (thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }
}
