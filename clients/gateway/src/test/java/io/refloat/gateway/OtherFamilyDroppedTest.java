package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.common.collect.Streams;
import io.grpc.Status;
import org.junit.jupiter.api.Test;

/** The family g is dropped during a read for which the gateway fetches whole rows. */
class OtherFamilyDroppedTest extends BigtableTestCase {
  private static final int ROWS = 80;

  @Test
  void aScanGoesOnIfItsPatternDoesNotMatchTheFamily() {
    assertThat(rowsRead(FILTERS.family().regex("f|h"), false)).isEqualTo(ROWS);
  }

  @Test
  void soDoesAReadOfKeys() {
    assertThat(rowsRead(FILTERS.family().regex("f|h"), true)).isEqualTo(ROWS);
  }

  @Test
  void soDoesAScanWhoseConditionLooksElsewhere() {
    assertThat(rowsRead(onlyWith("f|h"), false)).isEqualTo(ROWS);
  }

  @Test
  void oneWhosePatternMatchesEnds() {
    assertFails(
        Status.Code.NOT_FOUND, "family", () -> rowsRead(FILTERS.family().regex("f|g"), false));
  }

  @Test
  void soDoesOneWhoseConditionLooksAtTheFamily() {
    assertFails(Status.Code.NOT_FOUND, "family", () -> rowsRead(onlyWith("f|g"), false));
  }

  private static Filter onlyWith(String families) {
    return FILTERS
        .chain()
        .filter(FILTERS.condition(FILTERS.family().regex(families)).then(FILTERS.pass()))
        .filter(FILTERS.family().exactMatch("f"));
  }

  private long rowsRead(Filter filter, boolean byKeys) {
    var request =
        ReadRowsRequest.newBuilder()
            .setTableName(GatewayCluster.resource(name))
            .setFilter(filter.toProto());
    for (int row = 0; row < ROWS; row++) {
      write("r" + row, set("f", "q", 0, "v".repeat(200_000)));
      if (byKeys) {
        request.getRowsBuilder().addRowKeys(bytes("r" + row));
      }
    }
    var responses = BigtableGrpc.newBlockingStub(cluster.channel()).readRows(request.build());
    assertThat(responses).hasNext();

    cluster.admin.modifyFamilies(ModifyColumnFamiliesRequest.of(name).dropFamily("g"));

    return Streams.stream(responses)
        .flatMap(it -> it.getChunksList().stream())
        .filter(CellChunk::getCommitRow)
        .count();
  }
}
