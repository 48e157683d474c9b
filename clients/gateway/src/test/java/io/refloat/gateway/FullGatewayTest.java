package io.refloat.gateway;

import static io.refloat.gateway.SimulatedGateways.begin;
import static io.refloat.gateway.SimulatedGateways.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import io.grpc.Metadata;
import io.grpc.Status;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.gateway.calls.CallMemory;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway that is short of memory leaves no prompt caller in doubt. */
class FullGatewayTest {
  private static final int MEMORY_BYTES = 256 << 10;

  /** More than that holds. */
  private static final int CALLS = 40;

  @Test
  void anAnswerThatIsAboutToLeaveIsNotThrownAwayForANewCall() {
    run(
        (simulation, store, gateway) -> {
          HeldStream<?> answered = begin(gateway, set("first")).arrive();
          assertThat(answered.status.get().isOk()).isTrue();
          store.refuses = _ -> true;

          fill(gateway);
          assertThat(answered.isCancelled()).isFalse();

          simulation.driver().sleep(ofSeconds(11));
          fill(gateway);
          assertThat(answered.isCancelled()).isTrue();
        });
  }

  @Test
  void aCallThatIsEvictedWhileItArrivesIsToldThatItHasNotBegun() {
    run(
        (simulation, store, gateway) -> {
          store.refuses = "waits"::equals;
          HeldStream<?> slow = begin(gateway, set("slow"));
          simulation.driver().sleep(ofSeconds(11));

          fill(gateway);
          slow.arrive();
          simulation.driver().sleep(ofSeconds(1));

          assertThat(slow.status.get().getDescription()).isEqualTo(CallMemory.NOT_BEGUN);
          assertThat(store.applied).isEmpty();
        });
  }

  @Test
  void aCallThatFindsNoMemoryBeforeItHasWrittenSaysSo() {
    run(
        (simulation, store, gateway) -> {
          store.refuses = _ -> true;
          Stream.generate(() -> begin(gateway, set("waits"))).limit(15).forEach(HeldStream::arrive);
          simulation.driver().sleep(ofSeconds(1));

          // These fail when they are read, and while they arrive.
          for (int kilobytes : List.of(100, 200)) {
            HeldStream<?> large = begin(gateway, set("v".repeat(kilobytes << 10))).arrive();

            assertThat(large.status.get().getDescription()).isEqualTo(CallMemory.NOT_BEGUN);
            large.hangUp();
          }
        });
  }

  @Test
  void aWriterWhoNeverReadsItsAnswersKeepsNoOtherCallerOut() {
    run(
        (simulation, store, gateway) -> {
          for (int call = 0; call < CALLS; call++) {
            begin(gateway, set("unread"), "hostile").arrive().status.get();
          }

          assertThat(begin(gateway, set("other")).arrive().status.get().isOk()).isTrue();
          assertThat(begin(gateway, set("more"), "hostile").arrive().status.get().getDescription())
              .isEqualTo(CallMemory.NOT_BEGUN);
        });
  }

  @Test
  void norDoTwoOfThem() {
    run(
        (simulation, store, gateway) -> {
          for (String machine : List.of("one", "two")) {
            for (int call = 0; call < CALLS; call++) {
              begin(gateway, set("unread"), machine).arrive().status.get();
            }
          }

          assertThat(begin(gateway, set("other")).arrive().status.get()).isEqualTo(Status.OK);
        });
  }

  @Test
  void aCallerThatIsOverItsShareEndsNoOtherCallersCall() {
    run(
        (simulation, store, gateway) -> {
          HeldStream<?> slow = begin(gateway, set("slow"));
          simulation.driver().sleep(ofSeconds(11));

          for (int call = 0; call < CALLS; call++) {
            begin(gateway, set("unread"), "hostile").arrive().status.get();
          }

          assertThat(slow.arrive().status.get().isOk()).isTrue();
        });
  }

  /** A port closes connections once its buffers hold three quarters of what calls may have. */
  @Test
  void requestsAreRefusedBeforeTheirUnfinishedBytesFillThePortsBuffers() {
    run(
        (_, _, gateway) -> {
          int buffered = 0;
          for (int machine = 0; machine < 8; machine++) {
            HeldStream<?> call =
                HeldStream.open(
                        gateway, BigtableGrpc.getMutateRowMethod(), "m" + machine, new Metadata())
                    .receiveBytes(MEMORY_BYTES / 5);
            if (call.status.isDone()) {
              assertThat(call.status.get().getDescription()).isEqualTo(CallMemory.NOT_BEGUN);
              call.hangUp();
            } else {
              buffered += MEMORY_BYTES / 5;
            }
          }

          assertThat(buffered).isBetween(1, MEMORY_BYTES / 2);
        });
  }

  private static void fill(CallDispatcher gateway) {
    Stream.generate(() -> begin(gateway, set("waits"))).limit(CALLS).forEach(HeldStream::arrive);
  }

  private static void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);
          script.run(simulation, store, store.add("gateway", MEMORY_BYTES));
        });
  }

  private interface Script {
    void run(Simulation simulation, SimulatedGateways store, CallDispatcher gateway)
        throws Exception;
  }
}
