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
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
            Family wrong = Family.named("e").withMaxAge(WEEK.plusSeconds(seconds));
            cluster
                .client
                .admin()
                .run(OperationRequest.alterTable("load", List.of(wrong), List.of()));
            load.startTraffic();
            cluster.sleep(Duration.ofSeconds(12));

            assertThat(load.verify().violations())
                .extracting(Violation::promise)
                .containsOnly(Promise.LATEST_WRITE);
          }
        });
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
