package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever the gateway does not do, it refuses by name. */
class UnsupportedTest extends BigtableTestCase {
  private static final Set<String> SUPPORTED =
      Set.of(
          "ReadRows",
          "SampleRowKeys",
          "MutateRow",
          "MutateRows",
          "CheckAndMutateRow",
          "ReadModifyWriteRow",
          "PingAndWarm",
          "CreateTable",
          "GetTable",
          "ListTables",
          "DeleteTable",
          "DropRowRange",
          "CreateBackup",
          "GetBackup",
          "ListBackups",
          "UpdateBackup",
          "DeleteBackup",
          "RestoreTable",
          "ModifyColumnFamilies");

  private static final List<MethodDescriptor<?, ?>> METHODS =
      Stream.of(BigtableGrpc.getServiceDescriptor(), BigtableTableAdminGrpc.getServiceDescriptor())
          .flatMap(service -> service.getMethods().stream())
          .toList();

  private final Channel channel = cluster.channel();

  @SuppressWarnings("unchecked") // the builder is the request's own
  private <Q, R> void call(MethodDescriptor<Q, R> method, String text) throws Exception {
    Message.Builder request =
        ((Message) method.parseRequest(InputStream.nullInputStream())).toBuilder();
    TextFormat.merge(text.replace("TABLE", GatewayCluster.resource(name)), request);
    ClientCalls.blockingServerStreamingCall(
            channel, method, CallOptions.DEFAULT, (Q) request.build())
        .forEachRemaining(_ -> {});
  }

  private void assertRefused(String named, String method, String request) {
    var descriptor = METHODS.stream().filter(it -> method.equals(it.getBareMethodName())).findAny();
    assertFails(Status.Code.UNIMPLEMENTED, named, () -> call(descriptor.orElseThrow(), request));
  }

  @Test
  void everyOtherMethodIsRefusedAndEverySupportedOneRefusesAnEmptyRequest() {
    for (MethodDescriptor<?, ?> method : METHODS) {
      if (SUPPORTED.contains(method.getBareMethodName())) {
        assertFails(Status.Code.INVALID_ARGUMENT, "projects/P/instances/I", () -> call(method, ""));
      } else {
        assertFails(Status.Code.UNIMPLEMENTED, method.getFullMethodName(), () -> call(method, ""));
      }
    }
  }

  @Test
  void everyOtherFieldIsRefusedAndNothingIsChanged() {
    String put = "mutations { set_cell { family_name: 'f' } }";
    String row = "table_name: 'TABLE' row_key: 'r' " + put;
    String create = "parent: 'projects/p/instances/i' table_id: 'never' table ";

    assertRefused("REQUEST_STATS_FULL", "ReadRows", "table_name: 'TABLE' request_stats_view: 2");
    assertRefused("app_profile_id", "ReadRows", "table_name: 'TABLE' app_profile_id: 'batch'");
    assertRefused("authorized_view_name", "ReadRows", "authorized_view_name: 'v'");
    assertRefused("materialized_view_name", "SampleRowKeys", "materialized_view_name: 'v'");
    assertRefused("add_to_cell", "MutateRow", row + " mutations { add_to_cell {} }");
    assertRefused(
        "merge_to_cell",
        "MutateRows",
        "table_name: 'TABLE' entries { row_key: 'r' "
            + put
            + "} entries { mutations { merge_to_cell {} } }");

    assertRefused("deletion_protection", "CreateTable", create + "{ deletion_protection: true }");
    assertRefused("change_stream_config", "CreateTable", create + "{ change_stream_config {} }");
    assertRefused(
        "value_type",
        "CreateTable",
        create + "{ column_families { key: 'f' value { value_type {} } } }");
    assertRefused("ENCRYPTION_VIEW", "GetTable", "name: 'TABLE' view: ENCRYPTION_VIEW");

    assertThat(read("r")).isEmpty();
    assertThat(cluster.admin.exists("never")).isFalse();
  }

  @Test
  void aFilterFromALaterVersionOfTheApiIsNotTakenForNoFilter() {
    var novel =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build());
    var request = ReadRowsRequest.newBuilder().setTableName(GatewayCluster.resource(name));
    request
        .getFilterBuilder()
        .getChainBuilder()
        .addFilters(RowFilter.newBuilder().setUnknownFields(novel.build()));

    assertFails(
        Status.Code.UNIMPLEMENTED,
        "field 99 of google.bigtable.v2.RowFilter",
        () -> BigtableGrpc.newBlockingStub(channel).readRows(request.build()).hasNext());
  }
}
