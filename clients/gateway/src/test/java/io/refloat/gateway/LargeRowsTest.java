package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.protocol.data.ScanReply;
import io.refloat.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rows of 10 MB, through a gateway that has room for one of them. */
class LargeRowsTest {
  @Test
  void aScanHoldsOneAtATime() {
    assertAScanSucceeds(row("a", 10).setResumeAt(ByteString.copyFromUtf8("b")), row("b", 10));
  }

  @Test
  void aRowThatIsBegunAgainIsPaidForOnce() {
    ScanReply.Builder piece = row("a", 9);
    piece.getCutBuilder();

    assertAScanSucceeds(
        piece,
        ScanReply.newBuilder().setRowChanged(true),
        piece,
        row("a", 1),
        ScanReply.newBuilder());
  }

  private static ScanReply.Builder row(String key, int megabytes) {
    var reply = ScanReply.newBuilder();
    var row = reply.addRowsBuilder().setKey(ByteString.copyFromUtf8(key));
    for (int cell = 0; cell < megabytes; cell++) {
      row.addCellsBuilder()
          .setFamily("f")
          .setQualifier(ByteString.copyFromUtf8("q" + cell))
          .setValue(ByteString.copyFrom(new byte[1 << 20]));
    }
    return reply;
  }

  private static void assertAScanSucceeds(ScanReply.Builder... replies) {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedGateways(simulation);
          var next = List.of(replies).iterator();
          store.scans = _ -> next.next().build();
          var request =
              ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource("t")).build();

          Status status =
              HeldStream.begin(
                      store.add("gateway", 16 << 20), BigtableGrpc.getReadRowsMethod(), request)
                  .arrive()
                  .status
                  .get();

          assertThat(status).isEqualTo(Status.OK);
          assertThat(next).isExhausted();
        });
  }
}
