package io.refloat.procedure.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.procedure.Engine;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.runner.Runner;
import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.procedure.testing.CrashHarness;
import io.refloat.storage.memory.MemoryStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadmeTest {
  @Test
  void theReadmeShowsTheProcedureThatIsTestedHere() throws Exception {
    String source =
        Files.readString(Path.of("src/test/java/io/refloat/procedure/example/BookSeat.java"));

    assertThat(Files.readString(Path.of("README.md")))
        .contains(source.substring(source.indexOf("record BookSeat")));
  }

  @Test
  void aRunnerBooksASeat() throws Exception {
    var environment = Environment.system();
    var storage = new MemoryStorage(environment);
    var deadline = Duration.ofMinutes(2);

    var settings = RunnerSettings.named("box-office-1");
    try (var runner =
        Runner.start(environment, storage, new TheatreDomain(), BoxOffice::new, settings)) {
      Engine<Theatre, Change, Request> engine = runner.whenActive().get();
      ProcedureId id =
          engine.transact(t -> t.submit(new BookSeat("A1", "Ada"), "token-1", deadline)).get();

      var seat =
          engine.watch(
              id,
              deadline,
              view -> view.running() + view.queued() == 0,
              view -> view.state().seats().get("A1"));
      assertThat(seat.get()).isEqualTo("sold to Ada");
    }
  }

  @Test
  void aBookingSurvivesACrashAtEveryRecord() {
    CrashHarness.Report report = CrashHarness.check(new TheatreDomain(), BookingScenario::new);

    assertThat(report.completed()).isPositive();
    assertThat(report.rolledBack()).isPositive();
  }
}
