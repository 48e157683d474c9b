package io.refloat.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.usage.FlowUsage;
import io.refloat.protocol.usage.RowUsage;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageLedgerTest {
  @Test
  void reportsAreBoundedAlwaysHaveTheHeavyAndTheSlowAndLoseNothing() {
    Simulation.run(
        1,
        simulation -> {
          var node = simulation.driver();
          var flows = new Flows(node);
          var ledger = new UsageLedger(flows, node);
          long reported = 0;
          for (int second = 0; second < 60; second++) {
            if (second < 10) {
              for (int caller = 0; caller < 2_000; caller++) {
                flowOf(flows, "light-" + caller).charge(100, node.nanos());
              }
              flowOf(flows, "heavy").charge(10_000, node.nanos());
              flowOf(flows, "slow").noteAnswers(1, 0, 0, Duration.ofSeconds(1).toNanos());
            }
            node.sleep(Duration.ofSeconds(1));

            List<FlowUsage> report = ledger.take().getFlowsList();
            assertThat(report)
                .hasSizeLessThanOrEqualTo(
                    UsageLedger.HEAVIEST + UsageLedger.SLOWEST + UsageLedger.OLDEST);
            if (second < 10) {
              assertThat(report).extracting(FlowUsage::getCaller).contains("heavy", "slow");
            }
            reported += report.stream().mapToLong(it -> it.getCounts().getCost()).sum();
          }
          assertThat(reported).isEqualTo(10 * (2_000 * 100 + 10_000));
        });
  }

  @Test
  void aRowWithATwentiethOfAMillionRequestsIsFoundFromAFewSamples() {
    Simulation.run(
        1,
        simulation -> {
          var flows = new Flows(simulation.driver());
          Flow flow = flowOf(flows, "");
          var hot = ByteString.copyFromUtf8("h".repeat(1000));
          long estimated = 0;
          for (int second = 0; second < 10; second++) {
            int samples = 0;
            for (int item = 0; item < 1_000_000; item++) {
              long times = flows.rows.draw(second * 1_000_000_000L + item, Cost.ITEM);
              if (times > 0) {
                samples++;
                var key = item % 20 == 0 ? hot : ByteString.copyFromUtf8("row-" + item);
                flows.rows.add(flow, key, new HeavyRows.Sample(0, times, Cost.ITEM, 0), 0, 1);
              }
            }

            // The first second comes upon an idle server.
            assertThat(samples).isLessThan(second == 0 ? 4_000 : 400);
            List<RowUsage> rows = flows.rows.take(Duration.ofSeconds(1));
            assertThat(rows.getFirst().getKey())
                .isEqualTo(hot.substring(0, HeavyRows.MOST_KEY_BYTES));
            estimated += rows.getFirst().getCounts().getRequests();
          }
          assertThat(estimated).isBetween(400_000L, 600_000L);
        });
  }

  @Test
  void aRefusalCountsAsSlowOnlyIfItIsForOverloadAndItsCallerMinds() {
    Simulation.run(
        1,
        simulation -> {
          var flows = new Flows(simulation.driver());
          var moved = Admission.NO_ROOM.toBuilder().setReason(Refusal.Reason.NOT_SERVING).build();
          for (Caller.Priority priority : Caller.Priority.values()) {
            Flow flow = flows.of(new Caller(priority.name(), priority), 1);
            flow.noteAnswers(0, 2, 0, -1);
            flow.noteRefusal(Admission.NO_ROOM);
            flow.noteRefusal(moved);
          }
          simulation.driver().sleep(Duration.ofSeconds(1));

          assertThat(new UsageLedger(flows, simulation.driver()).take().getFlowsList())
              .extracting(it -> it.getCaller() + " " + it.getCounts().getSlow())
              .containsExactly("NORMAL 1", "LOW 0");
        });
  }

  private static Flow flowOf(Flows flows, String caller) {
    return flows.of(new Caller(caller, Caller.Priority.NORMAL), 1);
  }
}
