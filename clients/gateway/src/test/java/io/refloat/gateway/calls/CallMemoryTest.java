package io.refloat.gateway.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"12, 1000000", "12, 4000", "500, 4000", "500, 1000000"})
  void oneNameOnManyMachinesKeepsNoOtherNameOut(int machines, int callBytes) {
    Simulation.run(
        1,
        simulation -> {
          var memory = new CallMemory(64 << 20, simulation.driver());
          for (int call = 0; call < 20_000; call++) {
            isTaken(memory, "job at " + call % machines, "job", callBytes);
          }

          assertThat(isTaken(memory, "shop at 0", "shop", 1_000)).as("another name").isTrue();
        });
  }

  @Test
  void twoMachinesOfOneNameDoNotKeepAThirdOut() {
    Simulation.run(
        1,
        simulation -> {
          var memory = new CallMemory(64 << 20, simulation.driver());
          for (int call = 0; call < 200; call++) {
            isTaken(memory, "job at " + call / 100, "job", 1_000_000);
          }

          assertThat(isTaken(memory, "job at 2", "job", 1_000)).isTrue();
        });
  }

  /** A call that is taken stays, as one does that waits behind a limit on its rate. */
  private static boolean isTaken(CallMemory memory, String who, String name, int bytes) {
    CallMemory.Account account = memory.open(() -> {});
    account.belongTo(who, name);
    CallMemory.Reservation held = account.reserve();
    try {
      held.admit(8 << 10);
      held.add(bytes);
      return true;
    } catch (StatusRuntimeException _) {
      held.close();
      return false;
    }
  }
}
