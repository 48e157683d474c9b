package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.Violation;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadSchema;
import io.refloat.drill.load.RowStyle;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The load's expiring cells, on real servers. Another limit than the load knows of plays a bug. */
class ExpiringLoadTest {
  private static final Duration WEEK = Duration.ofDays(7);

  @ParameterizedTest
  @ValueSource(strings = {"P7D", "PT6S"})
  void cellsExpireOnTimeThroughTheLossOfAServer(Duration maxAge) {
    PlainCluster.run(
        cluster -> {
          try (Load load = loadOn(cluster, maxAge)) {
            load.startTraffic();
            cluster.sleep(Duration.ofSeconds(8));
            cluster.kill("server-1");
            cluster.sleep(Duration.ofSeconds(12));

            assertThat(load.verify().violations()).isEmpty();
            assertThat(load.expiryCounts().seenToExpire()).isGreaterThan(20);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {-8, 8})
  void cellsThatExpireSomeSecondsEarlyOrLateAreCaught(int seconds) {
    PlainCluster.run(
        cluster -> {
          try (Load load = loadOn(cluster, WEEK)) {
            keepFor(cluster, WEEK.plusSeconds(seconds));
            load.startTraffic();
            cluster.sleep(Duration.ofSeconds(12));

            assertThat(load.verify().violations())
                .extracting(Violation::promise)
                .containsOnly(Promise.LATEST_WRITE);
          }
        });
  }

  /** What can befall the machine that has both the drill and its cluster. */
  enum Mishap {
    /** Cells age meanwhile, though the history's clock stands still. */
    KERNEL_SLEEPS,
    /** So a suspension looks if the hypervisor hides it. Later cells then expire late. */
    WALL_STEPS_FORWARD,
    WALL_STEPS_BACK;

    void strike(PlainCluster cluster, List<SimulatedNode> nodes) throws InterruptedException {
      if (this == KERNEL_SLEEPS) {
        nodes.forEach(SimulatedNode::suspend);
        cluster.sleep(Duration.ofSeconds(20));
        nodes.forEach(SimulatedNode::wakeFromSleep);
      } else {
        Duration step = Duration.ofSeconds(this == WALL_STEPS_FORWARD ? 20 : -8);
        nodes.forEach(it -> it.jumpClock(step));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatBefallsTheDrillsOwnMachineIsNoViolation(Mishap mishap) {
    assertThat(violationsAfter(mishap, 0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "KERNEL_SLEEPS, -8",
    "KERNEL_SLEEPS, 8",
    "WALL_STEPS_FORWARD, -28",
    "WALL_STEPS_FORWARD, 8",
    "WALL_STEPS_BACK, -8",
    "WALL_STEPS_BACK, 16"
  })
  void andItExcusesNoMoreThanItExplains(Mishap mishap, int secondsLate) {
    assertThat(violationsAfter(mishap, secondsLate))
        .extracting(Violation::promise)
        .containsOnly(Promise.LATEST_WRITE);
  }

  /** If the limit is to be wrong, all cells are put after the mishap. */
  private static List<Violation> violationsAfter(Mishap mishap, int secondsLate) {
    var found = new ArrayList<Violation>();
    PlainCluster.run(
        cluster -> {
          SimulatedNode drill = cluster.simulation.node("drill");
          var nodes = new ArrayList<>(List.of(drill, cluster.node("coordinator")));
          cluster.liveServers().forEach(it -> nodes.add(cluster.node(it)));
          LoadPlan plan = LoadPlan.of(1, 6, 20).withSchema(LoadSchema.KEPT_FOR_A_WEEK);
          try (Load load = Load.create(drill, cluster.client, plan)) {
            if (secondsLate == 0) {
              load.startTraffic();
            }
            cluster.sleep(Duration.ofSeconds(6));
            mishap.strike(cluster, nodes);
            keepFor(cluster, WEEK.plusSeconds(secondsLate));
            load.startTraffic();
            cluster.sleep(Duration.ofSeconds(35));
            found.addAll(load.verify().violations());
          }
        });
    return found;
  }

  private static void keepFor(PlainCluster cluster, Duration maxAge) {
    Family family = Family.named("e").withMaxAge(maxAge);
    cluster.client.admin().run(OperationRequest.alterTable("load", List.of(family), List.of()));
  }

  @Test
  void aClusterThatHasBeenOffMayExpireCellsLateByThatMuch() {
    PlainCluster.run(
        cluster -> {
          cluster.create("older", 1);
          cluster.sleep(Duration.ofSeconds(5));
          List.of("coordinator", "server-1", "server-2", "server-3").forEach(cluster::kill);
          cluster.sleep(Duration.ofSeconds(24));
          cluster.restartAll(cluster.storage);
          cluster.sleep(Duration.ofSeconds(15));
          try (Load load = loadOn(cluster, WEEK)) {
            load.allowForTimeOff();
            load.startTraffic();
            cluster.sleep(Duration.ofSeconds(45));

            assertThat(load.verify().violations()).isEmpty();
            assertThat(load.expiryCounts().excusedLatenessS()).isEqualTo(32);
          }
        });
  }

  @Test
  void aClusterInWhichNothingExpiresIsNotExcused() {
    PlainCluster.run(
        cluster -> {
          try (Load load = loadOn(cluster, WEEK)) {
            Admin admin = cluster.client.admin();
            List<Family> ageless =
                admin.tables().getFirst().families().stream()
                    .map(family -> family.withMaxAge(Duration.ZERO))
                    .toList();
            admin.run(OperationRequest.alterTable("load", List.of(), List.of("e")));
            admin.run(OperationRequest.alterTable("load", ageless, List.of()));

            assertThatThrownBy(load::allowForTimeOff).hasMessageContaining("nothing expires");
          }
        });
  }

  private static Load loadOn(PlainCluster cluster, Duration maxAge) {
    LoadPlan plan = LoadPlan.of(1, 6, 20).withSchema(new LoadSchema(maxAge, RowStyle.PLAIN));
    return Load.create(cluster.simulation.driver(), cluster.client, plan);
  }
}
