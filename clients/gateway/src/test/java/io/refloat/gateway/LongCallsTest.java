package io.refloat.gateway;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Status;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Calls that take many round trips to the store. */
class LongCallsTest {
  private static final int MEMORY_BYTES = 16 << 20;

  private final AtomicInteger pages = new AtomicInteger();

  @Test
  void aScanThatFindsNothingEndsWhenItsCallerHasLeft() {
    Simulation.run(
        1,
        simulation -> {
          HeldStream<?> scan = scanThroughEmptyPages(simulation);
          scan.hangUp();
          int whenItLeft = pages.get();
          simulation.driver().sleep(ofSeconds(1));

          assertThat(whenItLeft).isPositive();
          assertThat(pages.get()).isLessThanOrEqualTo(whenItLeft + 1);
        });
  }

  @Test
  void andMeanwhileSaysHowFarItHasCome() {
    Simulation.run(
        1,
        simulation -> {
          List<String> keys =
              scanThroughEmptyPages(simulation).responses.stream()
                  .map(it -> ((ReadRowsResponse) it).getLastScannedRowKey().toStringUtf8())
                  .toList();

          assertThat(keys).isNotEmpty().isSorted().doesNotHaveDuplicates();
          assertThat(keys.getLast()).isLessThan("%09d".formatted(pages.get()));
        });
  }

  @Test
  void aScanFailsWhenAFamilyThatItsFilterNamesIsDropped() {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);
          store.scans =
              _ -> {
                var reply = ScanReply.newBuilder();
                if (pages.incrementAndGet() == 1) {
                  reply.setResumeAt(ByteString.copyFromUtf8("b"));
                  reply.addRowsBuilder().setKey(ByteString.copyFromUtf8("a"));
                } else {
                  reply.getRefusalBuilder().setReason(Refusal.Reason.INVALID).setNoSuchFamily(true);
                }
                return reply.build();
              };

          assertThat(scanOfOneFamily(store).status.get().getCode())
              .isEqualTo(Status.Code.NOT_FOUND);
        });
  }

  /** Entries for a row each need a few round trips together. */
  @Test
  void aBatchForOneRowEndsWithinADeadlineThatIsAmpleForOtherBatches() {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);

          assertThat(outcomesForOneRow(store, SimulatedGateways.set("v")))
              .hasSize(2_000)
              .containsOnly(Status.Code.OK);
          assertThat(store.mutationsApplied).isEqualTo(2_000);
        });
  }

  @Test
  void entriesThatCannotBeJoinedAreAppliedUntilTheDeadlineIsNearAndTheRestTurnedDown() {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);

          List<Status.Code> outcomes =
              outcomesForOneRow(store, SimulatedGateways.setAtServersTime("v"));

          assertThat(outcomes.subList(0, store.applied.size())).containsOnly(Status.Code.OK);
          assertThat(outcomes.subList(store.applied.size(), 2_000))
              .containsOnly(Status.Code.UNAVAILABLE);
        });
  }

  @Test
  void deletesOfARangeOfTimeFromManyRowsAreAllAppliedInTime() {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);
          var ranged = Mutation.newBuilder();
          ranged
              .getDeleteFromColumnBuilder()
              .setFamilyName("f")
              .getTimeRangeBuilder()
              .setEndTimestampMicros(5);

          List<Status.Code> outcomes = outcomes(store, ranged.build(), entry -> "row" + entry);

          assertThat(outcomes).hasSize(2_000).containsOnly(Status.Code.OK);
          assertThat(store.applied).hasSize(2_000);
        });
  }

  private static List<Status.Code> outcomesForOneRow(SimulatedGateways store, Mutation each)
      throws Exception {
    return outcomes(store, each, _ -> "row");
  }

  private static List<Status.Code> outcomes(
      SimulatedGateways store, Mutation each, IntFunction<String> rows) throws Exception {
    CallDispatcher gateway = store.add("gateway", MEMORY_BYTES);
    var batch = MutateRowsRequest.newBuilder().setTableName(GatewayCluster.resource("t"));
    for (int i = 0; i < 2_000; i++) {
      batch
          .addEntriesBuilder()
          .setRowKey(ByteString.copyFromUtf8(rows.apply(i)))
          .addMutations(each);
    }
    var headers = new Metadata();
    headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "200m");

    HeldStream<?> call =
        HeldStream.begin(
            gateway, BigtableGrpc.getMutateRowsMethod(), batch.build(), "client", headers);

    assertThat(call.arrive().status.get().isOk()).isTrue();
    return call.responses.stream()
        .flatMap(it -> ((MutateRowsResponse) it).getEntriesList().stream())
        .map(entry -> Status.fromCodeValue(entry.getStatus().getCode()).getCode())
        .toList();
  }

  private HeldStream<?> scanThroughEmptyPages(Simulation simulation) throws InterruptedException {
    var store = new SimulatedGateways(simulation);
    store.scans =
        _ ->
            ScanReply.newBuilder()
                .setResumeAt(ByteString.copyFromUtf8("%09d".formatted(pages.incrementAndGet())))
                .build();
    HeldStream<?> scan = scanOfOneFamily(store);
    simulation.driver().sleep(ofSeconds(1));
    return scan;
  }

  private static HeldStream<?> scanOfOneFamily(SimulatedGateways store) {
    var request =
        ReadRowsRequest.newBuilder()
            .setTableName(GatewayCluster.resource("t"))
            .setFilter(RowFilter.newBuilder().setFamilyNameRegexFilter("f"))
            .build();
    CallDispatcher gateway = store.add("gateway", MEMORY_BYTES);
    return HeldStream.begin(gateway, BigtableGrpc.getReadRowsMethod(), request).arrive();
  }
}
