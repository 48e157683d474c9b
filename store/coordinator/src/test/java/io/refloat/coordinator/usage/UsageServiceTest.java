package io.refloat.coordinator.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.protocol.UsageTally;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.usage.FlowUsage;
import io.refloat.protocol.usage.GetTopRequest;
import io.refloat.protocol.usage.RowUsage;
import io.refloat.protocol.usage.Top;
import io.refloat.protocol.usage.TopLine;
import io.refloat.protocol.usage.UsageReceipt;
import io.refloat.protocol.usage.UsageReport;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsageServiceTest {
  private static final UsageNames NAMES =
      new UsageNames(Map.of(1L, "big", 2L, "shared"), Map.of(1L, "calm", 2L, "hot"));

  private static final class Rig {
    final SimulatedNode node;
    final UsageService service;
    long sequence;

    Rig(SimulatedNode node) {
      this.node = node;
      service =
          new UsageService(node, node.network().version(), _ -> UsageReceipt.getDefaultInstance());
      service.follow(NAMES, false);
    }

    UsageReport.Builder reportOf(long server, List<FlowUsage> flows) {
      return UsageReport.newBuilder()
          .setIncarnation(server)
          .setSequence(++sequence)
          .addAllFlows(flows);
    }

    void report(long server, FlowUsage... flows) {
      service.report(reportOf(server, List.of(flows)).build()).join();
    }

    void pass(int seconds) throws InterruptedException {
      node.sleep(Duration.ofSeconds(seconds));
      service.follow(NAMES, false);
    }

    Top top() {
      return service.top(GetTopRequest.getDefaultInstance(), Optional.empty()).join();
    }
  }

  private interface Script {
    void run(Rig rig) throws Exception;
  }

  @Test
  void slowRequestsAreBlamedOnTheHeaviestOfTheirServerAndNotOfTheCluster() {
    simulate(
        rig -> {
          for (int second = 1; second <= 3; second++) {
            assertThat(rig.top().hasSlowness()).as("a moment is no verdict").isFalse();
            rig.report(1, flow("innocent", 1, 1_000_000, 2));
            rig.report(2, flow("hammer", 2, 9_000, 50), flow("dash", 2, 20, 400));
            rig.pass(1);
          }

          Top top = rig.top();
          assertThat(top.getCallers(0).getCaller()).isEqualTo("innocent");
          assertThat(top.getSlowness().getSuspect().getCaller()).isEqualTo("hammer");
          assertThat(top.getSlowness().getServer()).isEqualTo("hot");
          TopLine sufferer = top.getSlowness().getSufferers(0);
          assertThat(sufferer.getCaller()).isEqualTo("dash");
          assertThat(sufferer.getP99Micros()).isBetween(320_000L, 480_000L);

          rig.pass(10);
          assertThat(rig.top().hasSlowness()).isFalse();
        });
  }

  @Test
  void aNewcomerDoesNotHideBehindEarlierTrouble() {
    simulate(
        rig -> {
          for (int second = 0; second < 8; second++) {
            rig.report(1, flow("steady", 1, 2_000, 400));
            rig.pass(1);
          }
          for (int second = 0; second < 2; second++) {
            rig.report(1, flow("steady", 1, 2_000, 400), flow("newcomer", 1, 4_000, 400));
            rig.pass(1);
          }

          assertThat(rig.top().getSlowness().getSuspect().getCaller()).isEqualTo("newcomer");
        });
  }

  @Test
  void aRepeatedReportCountsOnce() {
    simulate(
        rig -> {
          UsageReport report = rig.reportOf(1, List.of(flow("a", 1, 7, 1))).build();
          rig.service.report(report).join();
          rig.service.report(report).join();
          rig.pass(1);

          assertThat(rig.top().getTotal().getRequestsPerSecond()).isEqualTo(7);
        });
  }

  @Test
  void endlessCallersHideNeitherTheHeavyNorTheSlowAndMakeFewSeries() {
    simulate(
        rig -> {
          for (int second = 0; second < 6; second++) {
            rig.report(2, flow("dash", 2, 1, 400), flow("heavy", 2, 100, 1));
            for (int part = 0; part < 200; part++) {
              String prefix = second + "/" + part + "/";
              var light = IntStream.range(0, 50).mapToObj(it -> flow(prefix + it, 1, 2, 1));
              rig.service.report(rig.reportOf(1, light.toList()).build()).join();
            }
            rig.pass(1);
          }

          Top top = rig.top();
          assertThat(top.getCallers(0).getCaller()).isEqualTo("heavy");
          assertThat(top.getTables(0).getRequestsPerSecond()).isEqualTo(20_000);
          assertThat(top.getSlowness().getSufferers(0).getCaller()).isEqualTo("dash");
          assertThat(rig.node.metrics().value("refloat_caller_slow_ratio", "caller", "dash"))
              .isOne();

          rig.service.end();
          rig.pass(1);
          assertThat(rig.node.metrics().gaugeNames()).isEmpty();
          assertThatThrownBy(rig::top).hasMessageContaining("its term is over");
        });
  }

  @Test
  void aViewerWhoMayNotReadSeesARowsFiguresButNotItsKey() {
    simulate(
        rig -> {
          var row =
              RowUsage.newBuilder()
                  .setTableId(1)
                  .setKey(ByteString.copyFromUtf8("secret"))
                  .setCounts(flow("", 1, 5, 1).getCounts());
          rig.service.report(rig.reportOf(1, List.of()).addRows(row).build()).join();
          rig.pass(1);

          var monitor = Optional.of(new CertificateHolder("eve", AccessRole.MONITOR));
          TopLine shown =
              rig.service.top(GetTopRequest.getDefaultInstance(), monitor).join().getRows(0);
          assertThat(shown.getKeyIsHidden()).isTrue();
          assertThat(shown.getKey()).isEmpty();
          assertThat(shown.getRequestsPerSecond()).isEqualTo(5);
          assertThat(rig.top().getRows(0).getKey().toStringUtf8()).isEqualTo("secret");
        });
  }

  private static FlowUsage flow(String caller, long table, long requests, long millis) {
    var tally = new UsageTally();
    tally.addWork(32 * requests, 0);
    tally.addAnswers(requests, 0, 0);
    tally.addLatency(requests, Duration.ofMillis(millis).toNanos(), true);
    return FlowUsage.newBuilder()
        .setCaller(caller)
        .setTableId(table)
        .setCounts(tally.toWire())
        .build();
  }

  private static void simulate(Script script) {
    Simulation.run(1, simulation -> script.run(new Rig(simulation.driver())));
  }
}
