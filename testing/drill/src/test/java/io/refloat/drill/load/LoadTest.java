package io.refloat.drill.load;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.ClientOptions;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.ShardInfo;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.TableCall.Ending;
import io.refloat.drill.history.Violation;
import io.refloat.simulation.Links.Weather;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LoadTest {
  private static final int SHARDS = 6;

  /** A load on a toy store. */
  private record Rig(Simulation simulation, SimulatedNode store, RefloatClient client, Load load) {
    void sleep(Duration duration) throws InterruptedException {
      simulation.driver().sleep(duration);
    }

    List<RowRange> ranges() {
      return load.shards().stream().map(Load::rowsOf).toList();
    }

    void startEverything() throws InterruptedException {
      load.fill(List.of(ranges().subList(0, 2), ranges().subList(3, SHARDS)), 700, 100);
      load.startTraffic();
      load.sendStraightTo("s1", simulation.driver().network());
      for (ShardInfo shard : load.shards()) {
        ByteString key = RowFormat.key(Load.rowsOf(shard).first());
        client.admin().run(OperationRequest.moveShard("load", key, "s2"));
      }
      load.fill(List.of(ranges()), 500, 200);
      sleep(ofSeconds(2));
      load.startOperations(ofMillis(5));
    }
  }

  private interface Script {
    void run(Rig rig) throws InterruptedException;
  }

  /**
   * Each lost message holds up a stream of operations for a whole timeout. So one run completes
   * from 5 to 100 of them by luck, and only their mean, of about 50, says how well they get
   * through.
   */
  @Test
  void aRightStorePassesThroughBadWeatherAndUnknownOutcomes() {
    LongSummaryStatistics completed =
        LongStream.of(1, 2, 3, 19, 47, 61, 208)
            .map(LoadTest::operationsCompletedInBadWeather)
            .summaryStatistics();
    assertThat(completed.getMin()).isPositive();
    assertThat(completed.getAverage()).isGreaterThan(30);
  }

  private static long operationsCompletedInBadWeather(long seed) {
    var completed = new AtomicLong();
    run(
        seed,
        null,
        ofSeconds(5),
        rig -> {
          rig.startEverything();
          rig.simulation.links().set(new Weather(0.02, 0.05, 0.05, ofMillis(300)));
          rig.sleep(ofSeconds(10));
          rig.simulation.links().cut("toy", rig.simulation.driver().host());
          rig.sleep(ofSeconds(8));
          rig.simulation.links().heal();
          rig.sleep(ofSeconds(5));
          rig.simulation.links().set(Weather.CALM);
          LoadReport report = rig.load.verify();
          assertThat(report.violations()).isEmpty();
          assertThat(report.acknowledgedWrites()).isGreaterThan(3_000);
          completed.set(report.operationsThat(Ending.COMPLETED));
          assertThat(
                  report
                      .latencies(
                          it ->
                              it.outcome() == Call.Outcome.UNKNOWN
                                  && it.kind() == Call.Kind.INCREMENT)
                      .count())
              .isPositive();
        });
    return completed.get();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HIDES_A_RIVALS_PUT")
  void aPlantedFlawIsCaught(Flaw flaw) {
    run(
        1,
        flaw,
        ofSeconds(70),
        rig -> {
          rig.load.setbacks().expectFullDisks(flaw == Flaw.REFUSES_A_GET_ON_FULL_DISKS);
          rig.startEverything();
          rig.sleep(ofSeconds(10));
          assertThat(rig.load.verify().violations())
              .noneMatch(violation -> violation.promise() == Promise.DECIDED)
              .extracting(Violation::promise)
              .contains(flaw.caughtBy);
        });
  }

  /** The toy store knows no filters, so it cannot be right about the scans. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SCANS")
  void aCulpritThatIsStoppedInMidWorkMakesUpNoViolation(Job job) {
    run(
        1,
        null,
        ofSeconds(70),
        rig -> {
          Culprit culprit = misbehave(rig, job);
          LoadReport report = rig.load.verify();
          assertThat(report.violations()).isEmpty();
          assertThat(culprit.done()).isPositive();
          assertThat(report.latencies(culprit::sent).count())
              .isEqualTo(job == Job.HOT_ROW ? culprit.done() : 0);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "FLOOD, LOSES_A_BULK_ROW, LATEST_WRITE",
    "BACKFILL, LOSES_A_BULK_ROW, LATEST_WRITE",
    "HOT_ROW, DOUBLES_AN_INCREMENT, EXACTLY_ONCE",
    "SCANS, , COMPLETE_SCAN"
  })
  void aWrongAnswerToACulpritIsCaught(Job job, @Nullable Flaw flaw, Promise broken) {
    run(
        1,
        flaw,
        ofSeconds(70),
        rig -> {
          if (job == Job.SCANS) {
            rig.load.fill(List.of(rig.ranges()), 10, 100);
          }
          misbehave(rig, job);
          assertThat(rig.load.verify().violations())
              .extracting(Violation::promise)
              .containsOnly(broken);
        });
  }

  private static Culprit misbehave(Rig rig, Job job) throws InterruptedException {
    Culprit culprit = rig.load.startCulprit(job, rig.client);
    while (culprit.done() < 500) {
      rig.sleep(ofMillis(1));
    }
    return culprit;
  }

  @Test
  void canariesAndOutagesMeasureABlackoutAndOnePastAMinuteIsAViolation() {
    run(
        1,
        null,
        ofSeconds(70),
        rig -> {
          List<RowRange> ranges = rig.ranges();
          Canaries canaries = rig.load.plantCanaries(ranges);
          rig.load.startTraffic();
          rig.sleep(ofSeconds(1));
          rig.store.pause();
          rig.simulation.driver().after(ofSeconds(63), rig.store::resume);
          List<Outage> blackouts = canaries.awaitBack();
          LoadReport report = rig.load.verify();
          for (List<Outage> outages : List.of(blackouts, report.outages(ranges))) {
            assertThat(outages)
                .hasSize(SHARDS)
                .allSatisfy(
                    it -> assertThat(it.window().length()).isBetween(ofSeconds(62), ofSeconds(66)));
          }
          assertThat(report.violations())
              .noneMatch(violation -> violation.promise() == Promise.DECIDED)
              .extracting(Violation::promise)
              .containsOnly(Promise.BACK_IN_TIME);
          assertThat(report.bystanders(ranges, blackouts.getFirst().window()).count()).isZero();
          assertThat(report.latencies(it -> it.kind().writes()).count())
              .isBetween(12_000L, 13_800L);
        });
  }

  @Test
  void aCanaryThatFailsForAnythingButOverloadOrFullDisksIsNotSentAgain() {
    run(
        1,
        null,
        ofSeconds(2),
        rig -> {
          Canaries canaries = rig.load.plantCanaries(rig.ranges().subList(0, 1));
          rig.store.pause();
          rig.simulation.driver().after(ofSeconds(10), rig.store::resume);
          canaries.awaitBack();

          assertThat(rig.load.progress().broken())
              .as("of its get, its scan and its write")
              .extracting(Violation::summary)
              .containsExactlyElementsOf(nCopies(3, "a shard did not come back"));
        });
  }

  @Test
  void aPauseIsMeasuredWhetherOrNotItOutlastsTheAction() {
    run(
        1,
        null,
        ofSeconds(70),
        rig -> {
          List<RowRange> ranges = rig.ranges().subList(0, 2);
          Duration pause =
              rig.load.pauseOf(
                  ranges,
                  () -> {
                    rig.store.pause();
                    rig.simulation.driver().after(ofMillis(400), rig.store::resume);
                  });
          assertThat(pause).isBetween(ofMillis(390), ofMillis(450));
          assertThat(rig.load.pauseOf(ranges, () -> {})).isLessThan(ofMillis(50));
          assertThat(rig.load.verify().violations()).isEmpty();
        });
  }

  @Test
  void anOfferedLoadIsSentAtItsOwnRate() {
    run(
        1,
        null,
        ofSeconds(70),
        rig -> {
          // The plan has one read to two writes.
          assertThat(rig.load.offer(1_000, ofSeconds(2)).count()).isBetween(2_800L, 3_300L);
          assertThat(rig.load.offer(100, ofSeconds(2)).count()).isBetween(240L, 370L);
          assertThat(rig.load.verify().violations()).isEmpty();
        });
  }

  @Test
  void oneSeedRepeatsARun() {
    Script script =
        rig -> {
          rig.startEverything();
          rig.sleep(ofSeconds(1));
          assertThat(rig.load.verify().violations()).isEmpty();
        };
    assertThat(run(5, null, ofSeconds(70), script)).isEqualTo(run(5, null, ofSeconds(70), script));
  }

  private static long run(long seed, @Nullable Flaw flaw, Duration timeout, Script script) {
    return Simulation.run(
        seed,
        simulation -> {
          SimulatedNode store = simulation.node("toy");
          SimulatedNode driver = simulation.driver();
          ToyStore.start(store, flaw);
          ClientOptions options = ClientOptions.DEFAULT.withTimeout(timeout);
          LoadPlan plan = LoadPlan.of(seed, SHARDS, 200).withWritesPerRead(2);
          try (var client =
                  RefloatClient.connect(
                      List.of(ToyStore.COORDINATOR), options, driver.network(), driver);
              Load load = Load.create(driver, client, plan)) {
            script.run(new Rig(simulation, store, client, load));
          }
        });
  }
}
