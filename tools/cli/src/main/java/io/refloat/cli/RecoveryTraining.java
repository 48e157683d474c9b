package io.refloat.cli;

import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.mergeShards;
import static io.refloat.client.OperationRequest.moveShard;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.environment.Environment;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.Layout;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.server.ServerIdentity;
import io.refloat.server.ServerSettings;
import io.refloat.server.StorageServer;
import io.refloat.server.checkpoint.CheckpointPolicy;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of the {@link AotTrainingRun} in which a server is lost with unflushed edits. Without
 * it, every survivor would load and link the classes of a recovery in the middle of its first
 * blackout.
 */
final class RecoveryTraining {
  private static final String TABLE = "recovered";
  private static final String DOOMED = "doomed";
  private static final String FAMILY = "f";
  private static final int SHARDS = 16;
  private static final int BATCH_ROWS = 500;

  /** About 12 MB of the doomed server's log. */
  private static final int BATCHES = 100;

  private static final ByteString COLUMN = ByteString.copyFromUtf8("value");
  private static final ByteString COUNTER = ByteString.copyFromUtf8("count");
  private static final ByteString VALUE = ByteString.copyFrom(new byte[400]);

  /** A large request is measured before it is parsed, with classes that small ones never load. */
  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[4 << 20]);

  /** So that it leaves runs as well as a tail, however quickly its log is written. */
  private static final CheckpointPolicy OFTEN =
      new CheckpointPolicy(256 << 10, Duration.ofMillis(50));

  private RecoveryTraining() {}

  /** Adds a server to a running cluster, and loses it. */
  static void play(Layout layout) throws InterruptedException {
    var identity = new ServerIdentity(DOOMED, DOOMED, new Address("127.0.0.1", 0));
    var settings = ServerSettings.of(identity, layout.coordinators()).withAhead(OFTEN);
    try (var network = new GrpcNetwork();
        var storage = FileService.connect(layout.catalog());
        var client = RefloatClient.connect(layout.coordinators(), ClientOptions.DEFAULT)) {
      Admin admin = client.admin();
      Table table = client.table(TABLE);
      try (var _ = StorageServer.start(settings, Environment.system(), network, storage)) {
        awaitDoomed(admin);
        admin.run(createTable(TABLE, List.of(Family.named(FAMILY)), evenHexSplits(SHARDS)));
        admin.run(moveShard(TABLE, key(0), DOOMED));
        IntStream.range(0, BATCHES).forEach(batch -> exercise(table, batch));
      }
      IntStream.range(0, BATCHES / 10).forEach(batch -> exercise(table, batch));
      table.write(RowChange.of(key(0)).put(FAMILY, COLUMN, LARGE_VALUE));
      admin.run(mergeShards(TABLE, key(0)));
    }
  }

  private static void awaitDoomed(Admin admin) throws InterruptedException {
    while (admin.status().getServersList().stream()
        .noneMatch(it -> it.getName().equals(DOOMED) && it.getState() == ServerStatus.State.LIVE)) {
      Environment.system().sleep(Duration.ofMillis(20));
    }
  }

  private static void exercise(Table table, int batch) {
    int first = batch * BATCH_ROWS;
    table.writeAll(
        IntStream.range(first, first + BATCH_ROWS).mapToObj(RecoveryTraining::change).toList());
    table.get(key(first).toStringUtf8());
    table.scan(Scan.range(key(first), ByteString.EMPTY).limit(10)).forEach(_ -> {});
  }

  private static RowChange change(int row) {
    RowChange put = RowChange.of(key(row)).put(FAMILY, COLUMN, VALUE);
    return switch (row % 16) {
      case 0 -> put.increment(FAMILY, COUNTER, 1);
      case 1 -> put.onlyIfAbsent(FAMILY, COLUMN);
      case 2 -> put.deleteColumn(FAMILY, COUNTER);
      default -> put;
    };
  }

  /** Neighbouring numbers fall in different shards. */
  private static ByteString key(int row) {
    return ByteString.copyFromUtf8(HexFormat.of().toHexDigits(Integer.reverse(row)));
  }
}
