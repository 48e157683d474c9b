package io.refloat.gateway;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import io.grpc.Status;
import org.junit.jupiter.api.Test;

/** What a read began with is dropped and made again. No client resumes a read after NOT_FOUND. */
class NamesakeTest extends BigtableTestCase {
  @Test
  void aReadDoesNotGoOnInAnotherTableOfTheSameName() {
    assertAReadIsEndedBy(
        name,
        () -> {
          cluster.admin.deleteTable(name);
          cluster.admin.createTable(CreateTableRequest.of(name).addFamily("f"));
        });
  }

  @Test
  void norInAnotherFamilyOfTheSameName() {
    assertAReadIsEndedBy(
        "family",
        () -> {
          cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).dropFamily("f"));
          cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).addFamily("f"));
        });
  }

  /** The keys take several rounds, and the first alone is far more than the connection buffers. */
  private void assertAReadIsEndedBy(String words, Runnable replacement) {
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    for (int row = 0; row < 24; row++) {
      write("r" + row, set("f", "q", 0, "v".repeat(200_000)));
      request.getRowsBuilder().addRowKeys(bytes("r" + row));
    }
    var responses = BigtableGrpc.newBlockingStub(cluster.channel()).readRows(request.build());
    responses.next();

    replacement.run();

    assertFails(Status.Code.NOT_FOUND, words, () -> responses.forEachRemaining(_ -> {}));
  }
}
