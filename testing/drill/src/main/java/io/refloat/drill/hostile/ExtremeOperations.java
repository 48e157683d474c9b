package io.refloat.drill.hostile;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CreateTable;
import io.refloat.protocol.admin.HoldTable;
import io.refloat.protocol.admin.LocateRequest;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.table.FamilySchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Requests to the coordinator that are valid, and as large or as lasting as the limits allow. */
final class ExtremeOperations {
  private static final int CALLS = 1_000;
  private static final int MOST_SPLIT_KEYS = (1 << 20) - 1;
  private static final int MOST_LONG_SPLIT_KEYS = (12 << 20) / Limits.MAX_ROW_KEY_BYTES;

  private static final int LONGEST_PADDING = Limits.MAX_ROW_KEY_BYTES - Integer.BYTES;

  /** The largest that any cluster takes, and some that a small one may. */
  private static final List<Supplier<CreateTable>> TABLES =
      List.of(
          table(MOST_SPLIT_KEYS, 0),
          table(MOST_SPLIT_KEYS / 10, 0),
          table(MOST_SPLIT_KEYS / 200, 0),
          table(MOST_LONG_SPLIT_KEYS, LONGEST_PADDING),
          table(MOST_LONG_SPLIT_KEYS / 4, LONGEST_PADDING));

  private ExtremeOperations() {}

  /** Each asks to be held for ever, until news that will never come. */
  static void holdManyCalls(Attacker attacker) throws InterruptedException {
    Address coordinator = attacker.victim.coordinator();
    var locate = LocateRequest.newBuilder().setKnownGeneration(Long.MAX_VALUE).setWaitMillis(-1);
    var watch =
        WatchMapRequest.newBuilder()
            .setTable(attacker.victim.table())
            .setKnownVersion(Long.MAX_VALUE)
            .setWaitMillis(Integer.MAX_VALUE);
    var calls = new ArrayList<Future<?>>();
    for (int call = 0; call < CALLS; call++) {
      calls.add(attacker.call(coordinator, AdminGrpc.getLocateMethod(), locate.build()));
      watch.setKnownTableId(call % 4);
      calls.add(attacker.call(coordinator, AdminGrpc.getWatchMapMethod(), watch.build()));
    }
    attacker.await(calls);
  }

  /** Operations wait behind a hold, with all their arguments in the coordinator's memory. */
  static void queueLargeOperations(Attacker attacker) throws InterruptedException {
    var hold = SubmitRequest.newBuilder().setHoldTable(HoldTable.getDefaultInstance());
    var split = SubmitRequest.newBuilder();
    split.getSplitShardBuilder().setKey(attacker.noise(Limits.MAX_ROW_KEY_BYTES));
    var calls = new ArrayList<Future<?>>();
    attacker.await(List.of(submit(attacker, attacker.victim.table(), hold)));
    for (int call = 0; call < CALLS / 10; call++) {
      calls.add(submit(attacker, attacker.victim.table(), split));
    }
    attacker.await(calls);
  }

  static void createLargestTable(Attacker attacker) throws InterruptedException {
    CreateTable table = attacker.oneOf(TABLES).get();
    String name = attacker.victim.sideTable() + attacker.random.nextInt(Integer.MAX_VALUE);
    attacker.await(
        List.of(submit(attacker, name, SubmitRequest.newBuilder().setCreateTable(table))));
  }

  private static Future<?> submit(Attacker attacker, String table, SubmitRequest.Builder request) {
    request.setTable(table).setToken(Long.toHexString(attacker.random.nextLong()));
    return attacker.call(
        attacker.victim.coordinator(), AdminGrpc.getSubmitMethod(), request.build());
  }

  private static Supplier<CreateTable> table(int splitKeys, int paddingBytes) {
    ByteString padding = ByteString.copyFrom(new byte[paddingBytes]);
    return Suppliers.memoize(
        () ->
            CreateTable.newBuilder()
                .addFamilies(FamilySchema.newBuilder().setName(Victim.FAMILY).setMaxVersions(1))
                .addAllSplitKeys(
                    IntStream.range(0, splitKeys)
                        .mapToObj(key -> ExtremeRequests.numbered(key).concat(padding))
                        .toList())
                .build());
  }
}
