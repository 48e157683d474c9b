package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.cloud.bigtable.data.v2.internal.RequestContext;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A caller has lost the answer to a write, and sends it again through another gateway. */
class RetriedWriteTest extends BigtableTestCase {
  private static final long FUTURE = GranularityTestCase.FUTURE;

  private final BigtableGrpc.BigtableBlockingStub first =
      BigtableGrpc.newBlockingStub(cluster.channel());
  private final BigtableGrpc.BigtableBlockingStub again = retrying();

  @Test
  void aPutWithATokenIsAppliedOnce() {
    assertAppliedOnce(withToken("token-one", atServersTime("old"), Instant.now()));
  }

  @Test
  void theRetryOfOneWithNoTokenIsOneMoreWrite() {
    MutateRowRequest put = request(atServersTime("old"));
    var _ = first.mutateRow(put);
    write("r", atServersTime("new"));

    var _ = again.mutateRow(put);

    assertThat(read("r"))
        .map(it -> it.substring(it.indexOf('=') + 1))
        .containsExactly("old", "new", "old");
  }

  @Test
  void aCloneTakesAWriteWhoseTokenOnlyItsSourceHasSeen() {
    var _ = first.mutateRow(withToken("token-one", atServersTime("old"), Instant.now()));
    String clone = name + "-clone";
    cluster.direct.admin().run(OperationRequest.createSnapshot(name, clone));
    cluster.direct.admin().run(OperationRequest.cloneTable(clone, clone));

    var _ =
        again.mutateRow(
            withToken("token-one", atServersTime("new"), Instant.now()).toBuilder()
                .setTableName(GatewayCluster.resource(clone))
                .build());

    assertThat(cluster.direct.table(clone).get("r").orElseThrow().cells().getFirst().value())
        .isEqualTo(bytes("new"));
  }

  /** The first attempt is sent as a gateway of version 9 sends it. */
  @Test
  void aTokenOutlastsTheUpgradeOfItsGateway() {
    cluster
        .direct
        .table(name)
        .write(
            RowChange.of("r").put("f", "q", "old").withIdempotencyToken(bytes("token-one"), 0, 0));
    write("r", atServersTime("new"));
    List<String> before = read("r");

    var _ = again.mutateRow(withToken("token-one", atServersTime("old"), Instant.EPOCH));

    assertThat(read("r")).isEqualTo(before);
  }

  private void assertAppliedOnce(MutateRowRequest put) {
    var _ = first.mutateRow(put);
    write("r", atServersTime("new"));
    List<String> before = read("r");
    cluster.direct.admin().run(OperationRequest.splitShard(name, bytes("p")));

    var _ = again.mutateRow(put);

    assertThat(read("r"))
        .as("the row after the retry")
        .isEqualTo(before)
        .first()
        .asString()
        .endsWith("new");
  }

  @Test
  void soIsEachEntryOfABatchAlsoIfItReadsItsRow() {
    var batch = MutateRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    for (Mutation each :
        List.of(
            set("f", "a", 0, "old"),
            set("f", "b", 0, "old"),
            GranularityTestCase.deleteBefore(5_000))) {
      MutateRowRequest one = withToken("token-of-" + batch.getEntriesCount(), each, Instant.EPOCH);
      batch
          .addEntriesBuilder()
          .setRowKey(one.getRowKey())
          .addAllMutations(one.getMutationsList())
          .setIdempotency(one.getIdempotency());
    }
    first.mutateRows(batch.clone().removeEntries(0).build()).forEachRemaining(_ -> {});
    write("r", set("f", "b", 0, "new").setCell("f", "q", 0, "new"));

    assertThat(again.mutateRows(batch.build()).next().getEntriesList())
        .allMatch(it -> it.getStatus().getCode() == 0);

    assertThat(read("r")).containsExactly("f:a@0=old", "f:b@0=new", "f:q@0=new");
  }

  @Test
  void aTokenThatCannotProtectItsWriteIsRefused() {
    Mutation put = atServersTime("v");

    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "8 bytes",
        () -> first.mutateRow(withToken("t", put, Instant.now())));
    assertFails(
        Status.Code.INVALID_ARGUMENT,
        "start_time",
        () -> first.mutateRow(withToken("token-one", put, Instant.now().plusSeconds(3_600))));
    assertThat(read("r")).isEmpty();
  }

  @Test
  void aPutInTheFutureWithATokenLeavesALaterAppend() {
    retryAfterAnAppend(withToken("token-one", set("f", "q", FUTURE, "a"), Instant.now()));

    assertThat(read("r")).containsExactly("f:q@" + FUTURE + "=ab");
  }

  /** The append has taken the put's timestamp, as it does in Bigtable. */
  @Test
  void oneWithoutReplacesItWithItsOwnValue() {
    retryAfterAnAppend(request(set("f", "q", FUTURE, "a")));

    assertThat(read("r")).containsExactly("f:q@" + FUTURE + "=a");
  }

  private void retryAfterAnAppend(MutateRowRequest put) {
    var _ = first.mutateRow(put);
    data.readModifyWriteRow(ReadModifyWriteRow.create(table, "r").append("f", "q", "b"));
    var _ = again.mutateRow(put);
  }

  private BigtableGrpc.BigtableBlockingStub retrying() {
    var headers = new Metadata();
    headers.put(Metadata.Key.of("bigtable-attempt", Metadata.ASCII_STRING_MARSHALLER), "1");
    return BigtableGrpc.newBlockingStub(
            cluster.channelTo(cluster.local.layout().gateways().getLast()))
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static Mutation atServersTime(String value) {
    return Mutation.createUnsafe().setCell("f", "q", -1, value);
  }

  private MutateRowRequest request(Mutation mutation) {
    return RowMutation.create(table, "r", mutation).toProto(RequestContext.create("p", "i", ""));
  }

  private MutateRowRequest withToken(String token, Mutation mutation, Instant start) {
    var request = request(mutation).toBuilder();
    request
        .getIdempotencyBuilder()
        .setToken(bytes(token))
        .getStartTimeBuilder()
        .setSeconds(start.getEpochSecond());
    return request.build();
  }
}
