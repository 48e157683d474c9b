package io.refloat.fileservice.space;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ballast as a catalog member keeps it. */
class BallastTest {
  @TempDir Path folder;

  @Test
  void itGivesWayToAQuotaAndGrowsAgainOnceThereIsRoom() {
    Simulation.run(
        1,
        simulation -> {
          try (var ballast = new Ballast(folder, 2 << 20, () -> 1L << 40)) {
            ballast.tend(simulation.driver(), 0);
            simulation.await(
                "it is whole", Duration.ofMinutes(1), () -> ballast.bytes() == 2 << 20);

            ballast.noteIfForLackOfRoom(
                new IOException("the log has failed", new IOException("Disk quota exceeded")));

            assertThat(ballast.makeRoom(1 << 20)).isTrue();
            assertThat(ballast.freeBytes()).isEqualTo(1 << 20);
            simulation.await(
                "it is whole again", Duration.ofMinutes(1), () -> ballast.bytes() == 2 << 20);
          }
        });
  }

  @Test
  @KnownBug(id = "K23", failsWith = "[left for a recovery]")
  void itOutlastsAProgramThatTakesWhateverIsFreed() {
    Simulation.run(
        1,
        simulation -> {
          var free = new AtomicLong(1L << 30);
          try (var ballast = new Ballast(folder, 16 << 20, free::get)) {
            ballast.tend(simulation.driver(), 3 << 20);
            simulation.await(
                "it is whole", Duration.ofMinutes(1), () -> ballast.bytes() == 16 << 20);

            free.set(0);
            simulation.driver().sleep(Duration.ofMinutes(1));

            assertThat(ballast.bytes()).as("left for a recovery").isPositive();
          }
        });
  }
}
