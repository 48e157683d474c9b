package io.refloat.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Range.TimestampRange;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.protobuf.UnknownFieldSet;
import io.refloat.client.RowChange;
import io.refloat.protocol.table.Granularity;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What holds of timestamps whatever the table's granularity. */
abstract class GranularityTestCase extends BigtableTestCase {
  static final long FUTURE = 5_000_000_000_000_000L;
  static final int USER_SPECIFIED = 1;
  static final int CLIENT_AUTO_GENERATED = 2;

  GranularityTestCase(Granularity granularity) {
    super(granularity);
  }

  static Mutation deleteBefore(long micros) {
    return Mutation.create().deleteCells("f", bytes("q"), TimestampRange.create(0L, micros));
  }

  int reportedGranularity() {
    var request = GetTableRequest.newBuilder().setName(GatewayCluster.resource(name)).build();
    return BigtableTableAdminGrpc.newBlockingStub(cluster.channel())
        .getTable(request)
        .getGranularityValue();
  }

  /** As a client does that is newer than ours, and sends the field timestamp_origin. */
  void putWithOrigin(long micros, int origin) {
    var request =
        MutateRowRequest.newBuilder()
            .setTableName(GatewayCluster.resource(name))
            .setRowKey(bytes("r"));
    var field = UnknownFieldSet.Field.newBuilder().addVarint(origin).build();
    request
        .addMutationsBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(7, field).build())
        .getSetCellBuilder()
        .setFamilyName("f")
        .setTimestampMicros(micros);
    var _ = BigtableGrpc.newBlockingStub(cluster.channel()).mutateRow(request.build());
  }

  /** Bigtable's own rule: the append takes the put's timestamp, so the same put replaces it. */
  @Test
  void aPutInTheFutureThatIsMadeAgainAfterAnAppendShowsOnce() {
    write("r", set("f", "q", FUTURE, "a"));
    data.readModifyWriteRow(ReadModifyWriteRow.create(table, "r").append("f", "q", "b"));
    assertThat(read("r")).containsExactly("f:q@" + FUTURE + "=ab");

    write("r", set("f", "q", FUTURE, "a"));

    assertThat(read("r")).containsExactly("f:q@" + FUTURE + "=a");
  }

  /** A caller may know only milliseconds. */
  private void assertAPutAtTheMillisecondShownReplaces(Consumer<String> write) {
    for (String row : List.of("a", "b", "c", "d", "e")) {
      write.accept(row);
      long micros = data.readRow(table, row).getCells().getFirst().getTimestamp();

      for (String value : List.of("new", "newer")) {
        long shown = micros / 1_000 * 1_000;
        cluster
            .direct
            .table(name)
            .write(RowChange.of(row).putInPlaceOfAny("f", bytes("q"), shown, bytes(value)));

        assertThat(read(row)).containsExactly("f:q@" + micros + "=" + value);
      }
    }
  }

  @Test
  void aPutAtTheMillisecondOfAnIncrementReplacesIt() {
    assertAPutAtTheMillisecondShownReplaces(
        row ->
            data.readModifyWriteRow(ReadModifyWriteRow.create(table, row).increment("f", "q", 1)));
  }

  @Test
  void aPutAtTheMillisecondOfAnAppendReplacesIt() {
    assertAPutAtTheMillisecondShownReplaces(
        row ->
            data.readModifyWriteRow(ReadModifyWriteRow.create(table, row).append("f", "q", "x")));
  }

  @Test
  void aPutAtTheMillisecondOfANativePutReplacesIt() {
    assertAPutAtTheMillisecondShownReplaces(
        row ->
            cluster.direct.table(name).write(RowChange.of(row).put("f", bytes("q"), bytes("old"))));
  }

  @Test
  void aPutAtTheMillisecondOfAVersionThatOutlivedADeleteOfOthersReplacesIt() {
    assertAPutAtTheMillisecondShownReplaces(
        row -> {
          write(row, Mutation.createUnsafe().setCell("f", "q", -1, "old").setCell("f", "q", 0, ""));
          write(row, deleteBefore(1000));
        });
  }

  @Test
  void anIncrementIsNotStampedBelowAnEarlierChangeToItsRow() {
    var increment = ReadModifyWriteRow.create(table, "r").increment("g", "n", 1);
    for (int round = 0; round < 20; round++) {
      write("r", Mutation.createUnsafe().setCell("f", "q", -1, "now"));
      long counted = data.readModifyWriteRow(increment).getCells().getFirst().getTimestamp();

      assertThat(data.readRow(table, "r").getCells("f").getFirst().getTimestamp())
          .isLessThanOrEqualTo(counted);
    }
  }
}
