package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.Invocation;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Verdict;
import io.refloat.drill.chaos.ChaosDrill;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Trials of operations on real processes, first with no fault and then amid a storm. */
class ChaosTrialsTest {
  @TempDir Path scratch;

  @Test
  @Timeout(value = 12, unit = TimeUnit.MINUTES) // more than the drill's own limits add up to
  void snapshotsUndoLoadsBackupsAndGrantsAreWholeAmidChaos() throws IOException {
    String command =
        "drill chaos --minutes 1 --tls --extras snapshots,files --json --scratch " + scratch;
    Invocation drill = Invocation.inProcess(command.split(" "));

    assertThat(drill.exitCode()).as(drill.out() + drill.err()).isZero();
    assertThat(drill.json().get("faults").asInt()).isPositive();
    assertThat(drill.json().at("/extras_checked/snapshots").asInt()).isGreaterThan(1);
    assertThat(drill.json().at("/extras_checked/files").asInt()).isGreaterThan(1);
    assertThat(drill.json().at("/extras_checked/grants").asInt()).isGreaterThan(1);
  }

  @Test
  void theHistoryIsCheckedEvenAfterAViolationBeforeTheFirstStorm() {
    var chaos = new ChaosDrill(Duration.ofMinutes(1), 0, false, 3, false, Set.of());
    var run = new DrillRun(1, new DrillRun.Scratch(scratch), new Unwatched());
    run.violations().add("an early one");

    Verdict verdict = run.judge(chaos);

    assertThat(verdict.violations()).containsExactly("an early one");
    assertThat(verdict.findings()).isPresent();
  }

  private static final class Unwatched implements DrillRun.Observer {
    @Override
    public void progress(String line) {}

    @Override
    public void logsGoTo(Path folder) {}
  }
}
