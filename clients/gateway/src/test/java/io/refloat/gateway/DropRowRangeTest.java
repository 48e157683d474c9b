package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.cloud.bigtable.data.v2.models.Query;
import io.grpc.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class DropRowRangeTest extends BigtableTestCase {
  @Test
  void aPrefixAndThenAllRowsAreDropped() {
    List.of("a", "b", "b1", "c").forEach(row -> write(row, set("f", "q", 0, "v")));

    cluster.admin.dropRowRange(name, "b");
    assertThat(rowKeys()).containsExactly("a", "c");
    cluster.admin.dropAllRows(name);
    assertThat(rowKeys()).isEmpty();
    write("b", set("f", "q", 0, "v"));
    assertThat(rowKeys()).containsExactly("b");
  }

  @Test
  void aRequestThatNamesNoRowsDropsNone() {
    write("a", set("f", "q", 0, "v"));
    var stub = BigtableTableAdminGrpc.newBlockingStub(cluster.channel());
    var request = DropRowRangeRequest.newBuilder().setName(GatewayCluster.resource(name));

    assertFails(
        Status.Code.INVALID_ARGUMENT, "row_key_prefix", () -> stub.dropRowRange(request.build()));
    stub.dropRowRange(request.setDeleteAllDataFromTable(false).build());
    assertThat(rowKeys()).containsExactly("a");
  }

  private List<String> rowKeys() {
    return data.readRows(Query.create(table)).stream()
        .map(row -> row.getKey().toStringUtf8())
        .toList();
  }
}
