package io.refloat.gateway;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.simulation.Simulation;
import java.util.concurrent.atomic.AtomicInteger;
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
  @KnownBug(id = "G23", failsWith = "not to be empty")
  void andMeanwhileSaysHowFarItHasCome() {
    Simulation.run(
        1, simulation -> assertThat(scanThroughEmptyPages(simulation).responses).isNotEmpty());
  }

  @Test
  void aScanGoesOnWhenAFamilyThatItsFilterNamesIsDropped() {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);
          store.scans =
              request -> {
                var reply = ScanReply.newBuilder();
                if (pages.incrementAndGet() == 1) {
                  reply.setResumeAt(ByteString.copyFromUtf8("b"));
                  reply.addRowsBuilder().setKey(ByteString.copyFromUtf8("a"));
                } else if (request.getSelection().getFamiliesCount() > 0) {
                  reply.getRefusalBuilder().setReason(Refusal.Reason.INVALID);
                } else {
                  assertThat(request.getRange().getStart().toStringUtf8()).isEqualTo("a\0");
                }
                return reply.build();
              };

          assertThat(scanOfOneFamily(store).status.get().isOk()).isTrue();
          assertThat(pages).hasValue(3);
        });
  }

  /** Entries for a row each need a few round trips together. */
  @Test
  @KnownBug(id = "G24", failsWith = "to be true but was false")
  void aBatchForOneRowEndsWithinADeadlineThatIsAmpleForOtherBatches() {
    Simulation.run(
        1,
        simulation -> {
          CallDispatcher gateway = new SimulatedGateways(simulation).add("gateway", MEMORY_BYTES);
          var batch = MutateRowsRequest.newBuilder().setTableName(GatewayCluster.resource("t"));
          for (int i = 0; i < 2_000; i++) {
            batch
                .addEntriesBuilder()
                .setRowKey(ByteString.copyFromUtf8("row"))
                .addMutations(SimulatedGateways.set("v"));
          }
          var headers = new Metadata();
          headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "200m");

          HeldStream<?> call =
              HeldStream.begin(
                  gateway, BigtableGrpc.getMutateRowsMethod(), batch.build(), "client", headers);

          assertThat(call.arrive().status.get().isOk()).isTrue();
        });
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
