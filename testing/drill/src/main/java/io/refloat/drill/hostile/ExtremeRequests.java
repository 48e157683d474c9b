package io.refloat.drill.hostile;

import static io.refloat.drill.hostile.Victim.FAMILY;
import static io.refloat.drill.hostile.Victim.LARGE_ROW;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Column;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Increment;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.Selection;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.table.KeyRange;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads and writes that are valid, and as large in one way as the limits allow. */
final class ExtremeRequests {
  private static final Selection ALL_VERSIONS = Selection.newBuilder().setMaxVersions(-1).build();
  private static final int SELECTED_COLUMNS = Limits.MAX_REQUEST_PARTS / 4;
  private static final int NEW_CLIENTS = 500;

  /** Made once, so that the attackers' own memory and time go into sending. */
  private static final List<Supplier<List<Mutation>>> MOST_MUTATIONS =
      List.of(
          most(index -> put(numbered(index), ByteString.EMPTY)),
          most(index -> increment(numbered(index))),
          most(index -> Mutation.newBuilder().setDeleteColumn(column(numbered(index))).build()));

  private static final Supplier<Selection> MANY_COLUMNS =
      Suppliers.memoize(
          () ->
              Selection.newBuilder()
                  .addAllColumns(
                      IntStream.range(0, SELECTED_COLUMNS)
                          .mapToObj(index -> column(numbered(index)))
                          .toList())
                  .build());

  private ExtremeRequests() {}

  static void readLargeRow(Attacker attacker) throws InterruptedException {
    Get get = get(attacker, LARGE_ROW, ALL_VERSIONS);
    attacker.await(
        List.of(
            attacker.call(attacker.victim.owner(), DataGrpc.getScanMethod(), largeScan(attacker)),
            read(attacker, List.of(get, get))));
  }

  static ScanRequest largeScan(Attacker attacker) {
    return ScanRequest.newBuilder()
        .setShardId(attacker.victim.shard())
        .setRange(KeyRange.newBuilder().setStart(LARGE_ROW))
        .setSelection(ALL_VERSIONS)
        .build();
  }

  static void writeLargeValues(Attacker attacker) throws InterruptedException {
    attacker.await(List.of(send(attacker, largestWrite(attacker))));
  }

  /** Of the largest size that a change may have. */
  static WriteRequest largestWrite(Attacker attacker) {
    ByteString value = attacker.victim.largestValue();
    Change.Builder change = change(attacker, numbered(attacker.random.nextInt(2)));
    for (int left = Limits.MAX_CHANGE_BYTES - (64 << 10); left > 0; left -= value.size()) {
      ByteString qualifier = attacker.victim.largestValue().substring(0, 1 + left % 1_000);
      change.addMutations(put(qualifier, value.substring(0, Math.min(left, value.size()))));
    }
    return requestOf(attacker, List.of(change.build()));
  }

  /** Small requests, each of which makes the server read a large value. */
  static void compareLargeValues(Attacker attacker) throws InterruptedException {
    Change.Builder compare = change(attacker, LARGE_ROW).addMutations(increment(numbered(0)));
    compare.getConditionBuilder().setColumn(column(ByteString.EMPTY));
    Change.Builder add = change(attacker, LARGE_ROW).addMutations(increment(ByteString.EMPTY));
    attacker.await(
        IntStream.range(0, 16)
            .mapToObj(it -> requestOf(attacker, List.of((it % 2 == 0 ? compare : add).build())))
            .map(request -> send(attacker, request))
            .toList());
  }

  static void writeManyMutations(Attacker attacker) throws InterruptedException {
    List<Mutation> mutations = attacker.oneOf(MOST_MUTATIONS).get();
    Change change =
        change(attacker, ByteString.copyFromUtf8("hot")).addAllMutations(mutations).build();
    attacker.await(List.of(send(attacker, requestOf(attacker, List.of(change, change)))));
  }

  static void sendFullBatches(Attacker attacker) throws InterruptedException {
    if (attacker.random.nextBoolean()) {
      Get get = get(attacker, attacker.oneOf(List.of(LARGE_ROW, numbered(-1))), ALL_VERSIONS);
      attacker.await(List.of(read(attacker, Collections.nCopies(Limits.MAX_BATCH_ITEMS, get))));
      return;
    }
    Mutation increment = increment(ByteString.EMPTY);
    List<Change> changes =
        IntStream.range(0, Limits.MAX_BATCH_ITEMS)
            .mapToObj(it -> change(attacker, numbered(it)).setNumber(it).addMutations(increment))
            .map(Change.Builder::build)
            .toList();
    attacker.await(List.of(send(attacker, requestOf(attacker, changes))));
  }

  static void selectManyColumns(Attacker attacker) throws InterruptedException {
    var scan = ScanRequest.newBuilder().setShardId(attacker.victim.shard());
    attacker.await(
        List.of(
            attacker.random.nextBoolean()
                ? read(attacker, List.of(get(attacker, LARGE_ROW, MANY_COLUMNS.get())))
                : attacker.call(
                    attacker.victim.owner(),
                    DataGrpc.getScanMethod(),
                    scan.setSelection(MANY_COLUMNS.get()).build())));
  }

  /** Every kind at once, and sizes below the limits too, since the worst is what is just taken. */
  static void sendAnyExtreme(Attacker attacker) throws IOException, InterruptedException {
    List<Attack.Round> rounds =
        List.of(
            ExtremeRequests::readLargeRow,
            ExtremeRequests::writeLargeValues,
            ExtremeRequests::compareLargeValues,
            ExtremeRequests::writeManyMutations,
            ExtremeRequests::sendFullBatches,
            ExtremeRequests::selectAnyNumberOfColumns,
            ExtremeRequests::writeAnySizeOfValue);
    attacker.oneOf(rounds).run(attacker);
  }

  private static void selectAnyNumberOfColumns(Attacker attacker) throws InterruptedException {
    List<Column> columns =
        MANY_COLUMNS.get().getColumnsList().subList(0, attacker.random.nextInt(SELECTED_COLUMNS));
    var selection =
        Selection.newBuilder().addAllColumns(columns).addColumns(column(ByteString.EMPTY));
    attacker.await(List.of(read(attacker, List.of(get(attacker, LARGE_ROW, selection.build())))));
  }

  private static void writeAnySizeOfValue(Attacker attacker) throws InterruptedException {
    ByteString largest = attacker.victim.largestValue();
    ByteString value = largest.substring(attacker.random.nextInt(largest.size()));
    Change change =
        change(attacker, numbered(attacker.random.nextInt(64)))
            .addMutations(put(numbered(1), value))
            .build();
    attacker.await(List.of(send(attacker, requestOf(attacker, List.of(change)))));
  }

  /** None of them ever says that it has finished, and their stamps never grow old. */
  static void writeAsNewClients(Attacker attacker) throws InterruptedException {
    Change change =
        change(attacker, numbered(-2))
            .setStamp(1L << 61)
            .addMutations(increment(numbered(0)))
            .build();
    attacker.await(
        IntStream.range(0, NEW_CLIENTS)
            .mapToObj(_ -> requestOf(attacker, List.of(change)).toBuilder().setOutstanding(-1))
            .map(request -> send(attacker, request.build()))
            .toList());
  }

  private static Future<?> read(Attacker attacker, List<Get> gets) {
    var request = ReadRequest.newBuilder().addAllGets(gets).build();
    return attacker.call(attacker.victim.owner(), DataGrpc.getReadMethod(), request);
  }

  private static Future<?> send(Attacker attacker, WriteRequest request) {
    return attacker.call(attacker.victim.owner(), DataGrpc.getWriteMethod(), request);
  }

  private static WriteRequest requestOf(Attacker attacker, List<Change> changes) {
    long client = attacker.random.nextLong();
    return WriteRequest.newBuilder().setClientId(client).addAllChanges(changes).build();
  }

  private static Get get(Attacker attacker, ByteString row, Selection selection) {
    long shard = attacker.victim.shard();
    return Get.newBuilder().setShardId(shard).setRow(row).setSelection(selection).build();
  }

  private static Change.Builder change(Attacker attacker, ByteString row) {
    return Change.newBuilder()
        .setShardId(attacker.victim.shard())
        .setRow(row)
        .setStamp(System.currentTimeMillis());
  }

  private static Supplier<List<Mutation>> most(IntFunction<Mutation> mutation) {
    return Suppliers.memoize(
        () -> IntStream.range(0, Limits.MAX_MUTATIONS_PER_CHANGE).mapToObj(mutation).toList());
  }

  private static Mutation put(ByteString qualifier, ByteString value) {
    var put = Put.newBuilder().setFamily(FAMILY).setQualifier(qualifier).setValue(value);
    return Mutation.newBuilder().setPut(put).build();
  }

  private static Mutation increment(ByteString qualifier) {
    var increment = Increment.newBuilder().setFamily(FAMILY).setQualifier(qualifier).setAmount(1);
    return Mutation.newBuilder().setIncrement(increment).build();
  }

  private static Column column(ByteString qualifier) {
    return Column.newBuilder().setFamily(FAMILY).setQualifier(qualifier).build();
  }

  static ByteString numbered(int number) {
    return ByteString.copyFrom(Ints.toByteArray(number));
  }
}
