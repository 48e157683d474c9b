package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.api.gax.rpc.ResourceExhaustedException;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.refloat.client.Admin;
import io.refloat.client.LimitChange;
import io.refloat.client.OperationRequest;
import io.refloat.protocol.tenants.GetRulesReply;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class LimitsTest extends BigtableTestCase {
  private final Admin operator = cluster.direct.admin();

  @Test
  void aPausedCallerIsToldSoAndOthersGoOn() {
    write("row", set("f", "q", 1_000, "v"));
    operator.run(LimitChange.of("paused").readsPaused(true).request());
    awaitRules(_ -> true);
    var headers = new Metadata();
    headers.put(Metadata.Key.of("refloat-caller", Metadata.ASCII_STRING_MARSHALLER), "paused");
    var all = ReadRowsRequest.newBuilder().setTableName("projects/p/instances/i/tables/" + name);

    as(
        "grpc-go/1.0",
        stub -> {
          BigtableGrpc.BigtableBlockingStub paused =
              stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
          assertThatThrownBy(() -> paused.readRows(all.build()).next())
              .hasMessageContaining("FAILED_PRECONDITION: an operator has paused the reads of");
          assertThat(stub.readRows(all.build())).toIterable().isNotEmpty();
        });
  }

  @Test
  void aFullTableTakesOnlyDeletes() {
    write("row", set("f", "q", 1_000, "v"));
    operator.run(OperationRequest.flushTable(name));
    operator.run(LimitChange.space(name, 1));
    awaitRules(it -> it.getRules().getSpaces(0).getFullTablesCount() > 0);

    assertThatThrownBy(() -> write("other", set("f", "q", 1_000, "v")))
        .isInstanceOf(ResourceExhaustedException.class)
        .hasMessageContaining("is at its limit of 1 bytes");
    write("row", Mutation.create().deleteRow());
    assertThat(data.readRow(table, "row")).isNull();
  }

  private void awaitRules(Predicate<GetRulesReply> wanted) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(operator::rules, it -> it.getServersBehindCount() == 0 && wanted.test(it));
  }
}
