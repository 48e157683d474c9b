package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.RowSet;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.client.OperationRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What client libraries alter in a request, or misread in an answer. */
class LibraryQuirksTest extends BigtableTestCase {
  @Test
  void aComparisonWhoseBoundTheHBaseLibraryHasDroppedIsRefused() {
    Filter values = FILTERS.value().range();
    for (Filter filter :
        List.of(
            values,
            FILTERS.condition(values).then(FILTERS.pass()),
            FILTERS.qualifier().rangeWithinFamily("f"))) {
      var check =
          CheckAndMutateRowRequest.newBuilder()
              .setTableName(GatewayCluster.resource(name))
              .setRowKey(bytes("r"))
              .setPredicateFilter(filter.toProto());
      check.addTrueMutationsBuilder().getDeleteFromRowBuilder();

      assertFails(Status.Code.INVALID_ARGUMENT, "empty", () -> progressOfAScan(HBASE, filter));
      assertFails(
          Status.Code.INVALID_ARGUMENT,
          "empty",
          () ->
              as(
                  HBASE,
                  stub -> {
                    var _ = stub.checkAndMutateRow(check.build());
                  }));
      progressOfAScan("plain", filter);
    }
  }

  @Test
  void soIsAPutWhoseTimestampItHasLowered() {
    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "timestamp",
        () -> putAsHBase("r", Long.MAX_VALUE / 1_000 * 1_000, "v"));
  }

  @Test
  void soIsAFilterThatItSendsForTwoDifferentRequests() {
    Filter keys =
        FILTERS.chain().filter(FILTERS.limit().cellsPerColumn(1)).filter(FILTERS.value().strip());

    assertFails(Status.Code.INVALID_ARGUMENT, "KeyOnlyFilter", () -> progressOfAScan(HBASE, keys));
    progressOfAScan(HBASE, FILTERS.value().strip());
  }

  @Test
  void aFamilysRangeOfTimeLeavesInThoseWithSimilarNames() {
    String ranged = "a.-" + "b".repeat(60);
    List<String> others = List.of("a", "ax", "a.", ranged + "c");
    var filter = FILTERS.interleave();
    for (String family : Iterables.concat(others, List.of(ranged))) {
      cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).addFamily(family));
      write("r", set(family, "q", 0, "v"));
      filter.filter(FILTERS.family().exactMatch(family));
    }
    Filter range =
        FILTERS
            .chain()
            .filter(FILTERS.family().exactMatch(ranged))
            .filter(FILTERS.timestamp().range().startClosed(5_000L));
    var request =
        ReadRowsRequest.newBuilder()
            .setTableName(GatewayCluster.resource(name))
            .setRows(RowSet.newBuilder().addRowKeys(bytes("r")))
            .setFilter(FILTERS.chain().filter(filter).filter(range).toProto())
            .build();

    as(
        HBASE,
        stub ->
            assertThat(stub.readRows(request).next().getChunksList())
                .extracting(it -> it.getFamilyName().getValue())
                .containsExactlyInAnyOrderElementsOf(others));
  }

  /** Node's client decodes them. */
  @Test
  void amongKeysOfTextEveryKeyOfProgressIsText() {
    for (String start : List.of("e4", "e5", "e6", "e7")) {
      cluster.direct.admin().run(OperationRequest.splitShard(name, ByteString.fromHex(start)));
      write(ByteString.fromHex(start + "b8ad").toStringUtf8(), set("f", "q", 0, "v"));
    }

    assertThat(progressOfAScan("plain", FILTERS.value().regex("other")))
        .allMatch(ByteString::isValidUtf8);
  }

  private List<ByteString> progressOfAScan(String agent, Filter filter) {
    var request =
        ReadRowsRequest.newBuilder()
            .setTableName(GatewayCluster.resource(name))
            .setRows(RowSet.newBuilder().addRowRanges(RowRange.getDefaultInstance()))
            .setFilter(filter.toProto())
            .build();
    var keys = new ArrayList<ByteString>();
    as(
        agent,
        stub -> stub.readRows(request).forEachRemaining(it -> keys.add(it.getLastScannedRowKey())));
    return keys;
  }
}
