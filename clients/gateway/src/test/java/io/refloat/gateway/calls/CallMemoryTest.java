package io.refloat.gateway.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CallMemoryTest {
  /** An evicted scan comes back and evicts the next, so that none of them gets anywhere. */
  @Test
  void aNewCallIsRefusedRatherThanEndScansThatAreBeingRead() {
    Simulation.run(
        1,
        simulation -> {
          var memory = new CallMemory(16 << 20, simulation.driver());
          var evictions = new AtomicInteger();
          for (int scans = 0; scans < 12; scans++) {
            var page = new CallMemory.Reservation[1];
            CallMemory.Account scan =
                memory.open(
                    () -> {
                      evictions.incrementAndGet();
                      page[0].close();
                    });
            page[0] = scan.reserve();
            page[0].add(1 << 20);
            for (int rows = 0; rows < 5; rows++) {
              scan.setStalled(true);
              simulation.driver().sleep(Duration.ofMillis(100));
              scan.setStalled(false);
              scan.noteTaken(64 << 10);
            }
            scan.setStalled(scans == 11);
          }

          assertThatThrownBy(() -> memory.open(() -> {}).reserve().admit(8 << 10));
          assertThat(evictions).hasValue(0);
        });
  }

  @Test
  void aCallerCannotStayByTakingAFewBytesNowAndThen() {
    Simulation.run(
        1,
        simulation -> {
          var memory = new CallMemory(16 << 20, simulation.driver());
          var page = new CallMemory.Reservation[1];
          CallMemory.Account scan = memory.open(() -> page[0].close());
          page[0] = scan.reserve();
          page[0].add(15 << 20);
          for (int sips = 0; sips < 50; sips++) {
            scan.setStalled(true);
            simulation.driver().sleep(Duration.ofMillis(10));
            scan.setStalled(false);
            scan.noteTaken(100);
          }
          scan.setStalled(true);

          memory.open(() -> {}).reserve().admit(8 << 10);

          assertThat(page[0].bytes()).isZero();
        });
  }
}
