package io.refloat.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RehearsalTest {
  private static final Rehearsal.Script BRIEF = new Rehearsal.Script(1, 4, 1, 8, 8, 0);

  @Test
  @Timeout(120)
  void theLostServerIsRecoveredAndNoThreadIsLeftAtWork() throws InterruptedException {
    Set<Thread> before = Thread.getAllStackTraces().keySet();

    assertThat(new RehearsalSandbox().play(BRIEF).join()).isPositive();

    for (Thread thread : threadsInSandboxes()) {
      if (!before.contains(thread)) {
        thread.join();
      }
    }
  }

  @Test
  @Timeout(120)
  void twoRacksAreRecoveredOneByAStandby() {
    assertThat(new RehearsalSandbox().playRackLosses().join()).isGreaterThanOrEqualTo(16);
  }

  @Test
  void aThreadThatFailsEndsOnlyTheRehearsal() {
    var sandbox = new RehearsalSandbox();
    var bug = new AssertionError("a bug");
    CompletableFuture<Integer> played = sandbox.play(BRIEF);

    sandbox
        .environment()
        .start(
            "faulty",
            () -> {
              throw bug;
            });

    assertThatThrownBy(played::join).hasCause(bug);
  }

  @Test
  void aMomentOfCalmOnABusyMachineIsNotEnoughToBegin() throws InterruptedException {
    Iterator<Boolean> looks = List.of(true, true, false, true, true, true).iterator();

    new IdleProcessors(Environment.system(), looks::next).await();

    assertThat(looks).isExhausted();
  }

  private static List<Thread> threadsInSandboxes() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(it -> !it.getKey().getName().equals("refloat-alarms"))
        .filter(it -> List.of(it.getValue()).toString().contains("RehearsalSandbox.run"))
        .map(it -> it.getKey())
        .toList();
  }
}
