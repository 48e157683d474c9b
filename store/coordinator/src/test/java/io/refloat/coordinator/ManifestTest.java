package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordManifestRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The record of what servers have split ahead, and the end of its files. */
class ManifestTest {
  private static final Duration A_COLLECTION = Duration.ofSeconds(5);
  private static final Duration A_SWEEP = Duration.ofMinutes(5).plusSeconds(10);

  @Test
  void aFileGoesWithTheLastManifestThatNeedsItThoughReportsComeTwiceAndLate() {
    run(
        reporter -> {
          reporter.write(1, 2, 3);
          reporter.report(1);
          reporter.report(2, 1L);
          reporter.cluster().restartCoordinator(0);
          reporter.report(3, 1L);

          assertThat(reporter.report(3, 1L)).isTrue();
          assertThat(reporter.report(2, 1L)).isTrue();

          assertThat(reporter.filesAfter(A_COLLECTION)).containsExactly(1L, 3L);
        });
  }

  @Test
  void aManifestThatNeedsAFileWhichWasLetGoIsRefused() {
    run(
        reporter -> {
          reporter.write(1, 2, 3);
          reporter.report(1);
          reporter.report(2);

          assertThatThrownBy(() -> reporter.report(3, 1L)).hasMessageContaining("INVALID_ARGUMENT");

          assertThat(reporter.filesAfter(A_COLLECTION)).containsExactly(2L, 3L);
        });
  }

  @Test
  void aFileThatWasNeverReportedIsSweptOnlyOnceItNeverCanBe() {
    run(
        reporter -> {
          reporter.write(1, 2, 3, 4);
          reporter.report(1);
          reporter.report(3, 1L);

          assertThat(reporter.filesAfter(A_SWEEP)).containsExactly(1L, 3L, 4L);
        });
  }

  /** Hazard 12: a former owner's clean-up deletes the new owner's files. */
  @Test
  void aDeadServerReportsNothingAndInTheEndLeavesNothing() {
    run(
        reporter -> {
          reporter.write(1, 2);
          reporter.report(1);
          reporter.cluster().servers.getFirst().node.kill();
          reporter.cluster().awaitRecovered(1);

          assertThat(reporter.report(2)).isFalse();

          reporter.cluster().complete(Ask.drop("t").setPurge(true));
          assertThat(reporter.filesAfter(A_COLLECTION)).doesNotContain(1L);
          assertThat(reporter.filesAfter(A_SWEEP)).isEmpty();
        });
  }

  private static void run(Script script) {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster ->
            script.run(new Reporter(cluster, cluster.servers.getFirst().standIn().incarnation)));
  }

  private interface Script {
    void run(Reporter reporter) throws Exception;
  }

  /** Splits ahead in the name of one server. */
  private record Reporter(SimulatedCluster cluster, long incarnation) {
    void write(long... files) {
      LongStream.of(files).mapToObj(this::path).forEach(cluster.world::litter);
    }

    boolean report(long file, Long... earlier) {
      var request = RecordManifestRequest.newBuilder().setIncarnation(incarnation);
      request.addAllEarlierFiles(List.of(earlier)).getManifestBuilder().setFile(file);
      return cluster.call(MembershipGrpc.getRecordManifestMethod(), request.build()).getRecorded();
    }

    List<Long> filesAfter(Duration time) throws InterruptedException {
      cluster.sleep(time);
      return LongStream.range(1, 10)
          .filter(file -> cluster.world.paths().contains(path(file)))
          .boxed()
          .toList();
    }

    private String path(long file) {
      return StorageLayout.aheadFile(incarnation, file);
    }
  }
}
