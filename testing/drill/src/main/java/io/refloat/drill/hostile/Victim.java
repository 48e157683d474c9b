package io.refloat.drill.hostile;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.ShardInfo;
import io.refloat.client.TableInfo;
import io.refloat.drill.history.Workers;
import io.refloat.drill.stage.Stage;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Layout;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.admin.Operation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * The cluster as attackers know it, with a table of theirs that has one shard.
 *
 * @param largestValue that a client may write. It does not compress
 */
record Victim(
    Layout layout,
    Address coordinator,
    String table,
    Address owner,
    long shard,
    ByteString largestValue) {
  static final String FAMILY = "f";

  /** Has as many versions of the largest value as its family keeps. */
  static final ByteString LARGE_ROW = copyFromUtf8("large");

  private static final int VERSIONS = 5;
  private static final int CANCELS_AT_ONCE = 64;

  /** Creates the table, and returns the largest value. */
  static ByteString prepare(RefloatClient client, String table) {
    var family = Family.named(FAMILY).withMaxVersions(VERSIONS);
    client.admin().run(OperationRequest.createTable(table, List.of(family), List.of()));
    var noise = new byte[Limits.MAX_VALUE_BYTES];
    new SplittableRandom(0).nextBytes(noise);
    ByteString value = ByteString.copyFrom(noise);
    for (int written = 0; written < VERSIONS; written++) {
      client.table(table).write(RowChange.of(LARGE_ROW).put(FAMILY, ByteString.EMPTY, value));
    }
    return value;
  }

  /** Waits until the shard has an owner. */
  static Victim locate(Stage stage, String table, ByteString largestValue)
      throws InterruptedException {
    Address coordinator = stage.activeCoordinator().address();
    ShardInfo shard =
        Stage.awaitValue(
            table + " is open",
            () ->
                Optional.of(stage.admin().shards(table).getFirst())
                    .filter(it -> it.server() != null));
    Address owner = Address.parse(Objects.requireNonNull(shard.server()).getAddress());
    return new Victim(
        stage.cluster().layout(), coordinator, table, owner, shard.id(), largestValue);
  }

  /** The name of a table that attackers may create, hold or drop. */
  String sideTable() {
    return table + "-side";
  }

  /** Cancels what attackers have left running or queued, and drops the tables that they made. */
  void cleanUp(Admin admin) throws InterruptedException {
    List<Operation> live =
        admin.operations(true).stream().filter(it -> it.getDescription().contains(table)).toList();
    Workers.run(
        Environment.system(),
        "cancel",
        CANCELS_AT_ONCE,
        live.size(),
        index -> admin.cancel(live.get(live.size() - 1 - index).getId()));
    live.forEach(operation -> admin.await(operation.getId()));
    for (TableInfo made : admin.tables()) {
      if (made.name().startsWith(sideTable())) {
        admin.run(OperationRequest.dropTable(made.name()));
      }
    }
  }
}
